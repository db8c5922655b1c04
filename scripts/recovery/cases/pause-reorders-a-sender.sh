# One goroutine sets a price 600 times, under 200 times a second. All settings are the defaults, and no node lies. In each of three rounds,
# the gateways are frozen for 3 s. Right: the calls that commit do so in the order of sending, as docs/build/clients.md promises.
# WHO=gateway-1, sequencer, storage or executor freezes those nodes instead, and PAUSE is the seconds. CONTROL=1 freezes nothing.
make_net 4 4 "[[chain]]
name = \"cards\"
app = \"cards\"
accounts = [\"$ACCOUNT\"]
balance = 1000
executors = [$(hosts 3)]"
boot; frozen=$([ -n "$CONTROL" ] || of "${WHO:-gateway}")
for _ in 1 2 3; do
	pricer 600 > said & PID[pricer]=$!
	sleep 1; signal STOP $frozen; sleep "${PAUSE:-3}"; signal CONT $frozen
	wait "${PID[pricer]}"
	case $? in 0) say "$(cat said)" ;; 1) wrong "$(cat said)" ;; *) die "$(cat said)" ;; esac
	unset 'PID[pricer]'; sleep 1
done
for n in $GATEWAYS; do say "$n has refused: $(curl -s "http://$(setting $n admin)/metrics" | grep "^harborline_gateway_refusals_total.* [1-9]" | brief)"; done
verdict "the calls kept their order" "earlier calls ran after later ones"
