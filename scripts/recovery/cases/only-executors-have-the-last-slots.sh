# A network is stopped under load, and backed up. Its executors have saved a slot that the sequencers do not know as final. All storage is lost,
# and the sequencers are restored. Right: after the recovery and a give-up, every confirmed payment is there. CONTROL=1 keeps the storage.
LIFETIME=60
make_net 4 4; boot; pay 20 1 first
WAIT=2s payer send 400 4 > sent 2> /dev/null & PID[payer]=$!
sleep 3; stop TERM ${EARLY:-}; stop KILL $SEQUENCERS; sleep 0.5; stop TERM $(but $SEQUENCERS ${EARLY:-}); wait "${PID[payer]}"
grep -h committed first sent | sort -nk4 | tail -20 > record
back_up; [ -n "$CONTROL" ] || empty $STORAGE
restore $SEQUENCERS; start $NODES
# The last slot may have reached only one executor. Every end then costs something, and the manual has the admins take the later one.
"$H" recover > plan 2>&1
if grep -q "none is suggested" plan; then recover $(grep -o -- '--lose-after [0-9]*' plan | tail -1); else recover; fi
say "$(grep KEPT plan | brief)"
gives_up() { "$H" loss give-up --key ana > said 2>&1; }
[ -n "$CONTROL" ] || { within 150 gives_up; say "$(brief 600 < said)"; }
say "$(grep -ho 'last_kept_slot.*' executor-*.log | brief)"
within 120 pays || wrong "nothing commits: $(status)"
while [ $FAILS = 0 ] && read -r _ payee _; do
	"$H" read payments balance account="$payee" --json 2>&1 | grep -q '"balance":1\b' || wrong "the payment to $payee is gone"
done < record
verdict "the payments survive" "the recovery has dropped the only state with confirmed payments"
