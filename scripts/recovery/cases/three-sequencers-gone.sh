# Under load, three sequencers' machines of seven are gone for good, with their keys. All other nodes are whole, and the admins have their keys.
# Right: a recovery loses nothing, and payments commit again within a minute of its signature.
# ONE=1 loses only one machine, and the data of two others. CONTROL=1 loses the data of three, and no key, so it needs no recovery.
make_net 7 4; boot; pay 50 2 record
WAIT=5s payer send 200 3 >> record 2> /dev/null & PID[load]=$!
sleep 2; stop KILL sequencer-{4,5,6}; empty sequencer-{4,5,6}; wait "${PID[load]}"
gone="4 5 6"
if [ -n "$CONTROL" ]; then gone=; start sequencer-{4,5,6}; elif [ -n "${ONE:-}" ]; then gone=6; start sequencer-{4,5}; fi
if [ -n "$gone" ]; then
	status 2000 | grep -q "harborline recover" || wrong "status does not name the way out: $(status)"
	seats=(); for i in $gone; do seats+=(--replace "sequencer:$i=$(successor new-$i $((12500 + 2 * i)))"); done
	recover "${seats[@]}" && { grep -q "LOST  No slot" plan || wrong "the plan loses something: $(cat plan)"; }
	start $(of new)
fi
signed=$SECONDS
within 57 pays && say "payments commit after $((SECONDS - signed)) s" || wrong "the log stands at slot $(slot), though four sequencers hold all of it"
[ $FAILS != 0 ] || { payer check record && "$H" audit; } || wrong "the record does not hold"
verdict "the network went on, and lost nothing" "the network cannot go on"
