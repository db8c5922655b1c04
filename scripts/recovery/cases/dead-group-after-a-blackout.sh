# One of two storage groups is gone for good, and all sequencers restart. They wait, since that group may know of later slots.
# Right: a recovery that replaces its nodes gets the log going, and loses no slot. CONTROL=1 starts the group again.
SETTINGS='storage_groups = 2'
make_net 4 8; boot
gone=$(echo storage-{1,3,5,7}); stop KILL $gone; within 20 pays || die "one group saves nothing"
stop KILL $SEQUENCERS; start $SEQUENCERS
if [ -n "$CONTROL" ]; then start $gone; else
	seats=(); for i in 1 3 5 7; do seats+=(--replace "storage:$i=$(successor new-$i $((12500 + 2 * i)))"); done
	"$H" recover "${seats[@]}" --key ana > said 2>&1 || wrong "$(cat said)"
	start $(of new)
fi
within 57 pays || wrong "nothing commits: $(status)"
[ $FAILS != 0 ] || "$H" audit || wrong "the audit fails"
verdict "the network went on, and lost nothing" "the network cannot go on"
