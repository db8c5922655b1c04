# Three clients send bursts of 800 payments while chains stand still, and gateways are frozen and killed. All settings are the defaults, and no
# node lies. Right: no transaction aborts as overtaken. At most one bundle in 100 does: one that a frozen gateway orders late must.
# ROUNDS of faults take 3 s each, and CONTROL=1 makes none.
make_net 4 4 "$(for i in 2 3; do
	printf '[[chain]]\nname = "pay%d"\napp = "payments"\naccounts = ["%s"]\nbalance = 1_000_000_000\nexecutors = [%s]\n' $i "$ACCOUNT" "$(hosts 3)"
done)"
boot; RANDOM=1; chains=(payments pay2 pay3 pay); : "${ROUNDS:=8}"
for i in 1 2 3; do ${BURSTER:-burster} $((3 * ROUNDS)) > said$i & PID[burster$i]=$!; sleep 0.3; done
[ -n "$CONTROL" ] || for round in $(seq "$ROUNDS"); do
	frozen=$(of "executor-${chains[round % 4]}") gateway=gateway-$((RANDOM % 2))
	signal STOP $frozen; sleep 0.$((5 + RANDOM % 5))
	signal STOP $gateway; sleep 1.$((RANDOM % 5))
	signal CONT $frozen; sleep 0.$((RANDOM % 3))
	if ((round % 3)); then signal CONT $gateway; else stop KILL $gateway; start $gateway; fi
	sleep 1
done
for i in 1 2 3; do
	wait "${PID[burster$i]}"
	case $? in 0) say "$(cat said$i)" ;; 1) wrong "$(cat said$i)" ;; *) die "$(cat said$i)" ;; esac
	unset "PID[burster$i]"
done
verdict "no transaction and hardly a bundle was overtaken" "too many were overtaken"
