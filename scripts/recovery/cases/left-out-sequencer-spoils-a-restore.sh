# All nodes are restored but one sequencer of seven, whose machine starts with the others. Right: that one stops or is ignored,
# and the restored network commits. CONTROL=1 empties it first, as the manual says.
make_net 7 4; boot; pay 50 1 record
stop TERM $NODES; cp -a net/nodes backup; boot; pay 50 3 lost
stop TERM $NODES; put_back backup $(but sequencer-6); [ -z "$CONTROL" ] || empty sequencer-6
start sequencer-6; sleep 1; start $(but sequencer-6)
if ! within 30 pays; then
	say "nothing commits: $(status)"
	stop KILL $NODES; empty sequencer-6; start $NODES
	within 45 pays || wrong "nothing commits, also once that sequencer is emptied and all nodes have started again"
fi
verdict "the restored network commits" "one sequencer that was left out stalls the chain for good"
