# Three sequencers' machines of seven are gone for good, with their keys, of which the manual wants no backup. All other nodes are whole,
# and the admins have their keys. Right: there is a way on that loses nothing. This tries the only one that the manual has.
# ONE=1 loses only one machine, and the data of two others. CONTROL=1 loses the data of three, and no key.
make_net 7 4; boot; pay 50 2 record
stop KILL sequencer-{4,5,6}; empty sequencer-{4,5,6}
if [ -n "$CONTROL" ]; then start sequencer-{4,5,6}; elif [ -n "${ONE:-}" ]; then start sequencer-{4,5}; fi
if ! within 20 pays; then
	say "$(status)"
	say "member replace: $("$H" member replace sequencer:6 "$(successor new 12500)" --key ana --timeout 15s 2>&1 | brief)"
	start new
	within 30 pays || wrong "the log stands at slot $(slot), though four sequencers hold all of it"
fi
[ $FAILS != 0 ] || payer check record || wrong "the record does not hold"
verdict "the network went on, and lost nothing" "the network cannot go on"
