# All storage nodes share one archive, as in the operating guide's rehearsal, and nothing warns of that. It is lost, and they get an empty one.
# The old batches are gone, but every chain has run them. Right: storage gets ready again, and a dead node can still be replaced.
# CONTROL=1 loses the files of one node only.
make_net 4 4; give_archive archive $STORAGE; boot; MEMO=4000 pay 50 4 old; sleep 12; MEMO=4000 pay 50 2 old
[ -n "$(find archive -name '*.log')" ] || die "nothing was archived"
say "with one archive for all: $(status)"
stop TERM $STORAGE; rm -r archive/*/storage-${CONTROL:+0}*; start $STORAGE
ready 75 $STORAGE || wrong "not ready: $(unready $STORAGE)"
within 20 pays && say "new payments commit" || wrong "nothing commits"
say "$(status)"
stop KILL storage-3
"$H" member replace storage:3 "$(successor new 12500)" --key ana > said 2>&1 || wrong "a dead node cannot be replaced: $(brief < said)"
verdict "storage went on" "after a loss of old batches, no storage node is ever ready or can be replaced"
