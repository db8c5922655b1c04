# After a blackout, sequencers and storage nodes start on disks that lack the last call. Only shared executors have it, and only
# two sequencers come back, which are too few for a roll call. Right: the plan admits to a loss. CONTROL=1 leaves all nodes their own disks.
make_net 4 4 "$SHOPS"; boot; within 30 calls shop-1 || die "a call"
old="$SEQUENCERS $STORAGE"; mkdir old
signal STOP $old; for n in $old; do cp -a "net/nodes/$n" old/; done; signal CONT $old
within 30 calls shop-1 || die "the last call"
stop KILL $NODES; [ -n "$CONTROL" ] || put_back old $old
start sequencer-0 sequencer-1 $STORAGE $GATEWAYS $(of shared)
seats=(); for i in 2 3; do seats+=(--replace "sequencer:$i=$(successor new-$i $((12500 + 2 * i)))"); done
plans() { "$H" recover "${seats[@]}" > plan 2>&1; }
within 60 plans || die "no plan: $(brief 600 < plan)"
if [ -n "$CONTROL" ]; then grep -q "LOST  No slot" plan || wrong "the plan loses slots: $(brief 900 < plan)"; else
	grep -q "as executor:shop-.* proves" plan || wrong "the plan names no witness: $(brief 900 < plan)"
	! "$H" recover "${seats[@]}" --key ana > said 2>&1 || wrong "it was signed without --lose-after"
fi
verdict "the plan says what it loses" "a recovery has dropped a confirmed call unasked"
