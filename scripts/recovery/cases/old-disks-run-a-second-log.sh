# After a blackout, three sequencers of four start on old disks by mistake, as from stale snapshots. All other nodes have their own.
# The operator then gives the three their own disks, one machine at a time. No disk is lost, and nobody means to restore.
# Right: no second log begins, and the true one goes on with all its payments. CONTROL=1 gives only one sequencer an old disk.
make_net 4 4; boot; pay 50 1 first
stop TERM $NODES; cp -a net/nodes old; boot; pay 50 2 record
top=$(slot); stop KILL $NODES; cp -a net/nodes own
stale="sequencer-0 sequencer-1 sequencer-2"; [ -z "$CONTROL" ] || stale=sequencer-0
put_back old $stale; start $(but sequencer-3); sleep 5; start sequencer-3; sleep 5
if ! alive sequencer-3; then
	wrong "the true log is at slot $top, and a second one at $(slot). These nodes have stopped: $(ended $NODES)"
	say "the one sequencer with the true log says: $(tail -1 sequencer-3.log | brief 420)"
	within 240 past $((top + 20)) || die "the second log did not pass the first"
fi
for n in $stale; do stop KILL $n; put_back own $n; start $n; for _ in 1 2 3; do sleep 2; revive $SEQUENCERS; done; done
stop KILL $NODES; start $NODES; say "all nodes have started again on their own disks"
if within 45 pays; then payer check record || wrong "the record does not hold"
else wrong "nothing commits, and the log stands at slot $(slot)"; fi
verdict "the true log went on" "old disks began a second log"
