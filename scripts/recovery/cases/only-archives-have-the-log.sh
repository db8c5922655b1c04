# All sequencers' machines are gone for good, with their keys, and there is no backup. One sequencer's archive is left.
# Right: new sequencers go on from there, with every payment in its slots. CONTROL=1 only restarts the sequencers.
LIFETIME=60 PRODUCTION=${PRODUCTION-1}
make_net 4 4; give_archive archive sequencer-2; boot; pay 50 4 record
archive_all sequencer-2
stop KILL $SEQUENCERS; expire_pieces
if [ -n "$CONTROL" ]; then start $SEQUENCERS; else
	rm -r net/nodes/sequencer-*
	seats=(); for i in 0 1 2 3; do seats+=(--replace "sequencer:$i=$(successor new-$i $((12500 + 2 * i)))"); done
	give_archive archive new-2; "$H" restore --real --archive-of sequencer:2 net/nodes/new-2 || die "the restore"
	recover "${seats[@]}" --folder net/nodes/new-2 && { grep -q "Give each client the file" recovered || wrong "clients are not mentioned"; }
	start $(of new)
fi
within 100 pays || wrong "nothing commits: $(status)"
[ $FAILS != 0 ] || { payer check record && "$H" audit; } || wrong "the record does not hold"
verdict "the archived payments survive" "the log in the archive is lost"
