# All nodes are restored but one sequencer of seven, whose machine starts with the others. It has slots whose batches are gone.
# Right: the recovered network commits, and has all that the backup has. LATE=1 starts that sequencer only after the recovery.
# CONTROL=1 empties it first.
LIFETIME=60
make_net 7 4; boot; pay 50 1 record
back_up; pay 50 3 lost
stop TERM $NODES; restore $(but sequencer-6); [ -z "$CONTROL" ] || empty sequencer-6
[ -n "${LATE:-}" ] || start sequencer-6
sleep 1; start $(but sequencer-6); recover
[ -z "${LATE:-}" ] || start sequencer-6
if within 100 pays; then payer check record && "$H" audit || wrong "the record does not hold"
else wrong "nothing commits: $(status)"; fi
verdict "the restored network commits" "one sequencer that was left out stalls the chain for good"
