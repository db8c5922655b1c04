# All storage nodes and sequencers are given one archive. It is lost, and they get an empty one.
# Right: status has told of the layout, and every payment can still be fetched. CONTROL=1 loses the files of one node only.
make_net 4 4; give_archive archive $STORAGE $SEQUENCERS; boot; MEMO=4000 pay 50 4 old; release_shards
[ -n "$(find archive -name '*.stripe')" ] || die "nothing was archived"
status 2000 | grep -q 'shared by more nodes' || wrong "status does not tell of the shared archive: $(status)"
stop TERM $STORAGE $SEQUENCERS; rm -r archive/*/${CONTROL:+storage-0}*; start $STORAGE $SEQUENCERS
ready 75 $NODES || wrong "not ready: $(unready $NODES)"
head -5 old > some; WAIT=5s payer check some > said || wrong "$(brief 300 < said)"
"$H" audit --timeout 5s > said 2>&1 || wrong "the audit fails: $(brief < said)"
verdict "no data was lost" "saved payments were lost with one archive"
