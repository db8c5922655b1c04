# The network is restored on machines of which all but the sequencers' have clocks that are a year ahead. The admins try to recover it, and then set
# the clocks and recover it again. Right: payments commit after the usual wait. CONTROL=1 has right clocks.
LIFETIME=60
make_net 4 4; boot; pay 50 1 record
back_up; stop KILL $NODES; restore $NODES
start $SEQUENCERS; SHIFT=$([ -n "$CONTROL" ] && echo 0 || echo 31536000) start $(but $SEQUENCERS)
say "$(recover | tail -2 | brief 400)"
stop KILL $(but $SEQUENCERS); start $(but $SEQUENCERS); recover
within 100 pays || wrong "nothing commits: $(brief 600 < recovered)"
[ $FAILS != 0 ] || { payer check record && "$H" audit; } || wrong "the record does not hold"
verdict "the network went on" "wrong clocks during a recovery keep the network waiting for a year"
