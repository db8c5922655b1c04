# After a restore that could not use the archives, one sequencer loses its archive's catalog, and is given a copy of its archive from before the restore.
# Right: it takes no slot of the lost log, gets ready, and the audit passes. CONTROL=1 leaves it its own archive.
LIFETIME=60
make_net 4 4; for n in $SEQUENCERS; do give_archive archive/$n $n; done; boot; pay 50 1 first
back_up; pay 50 12 lost
stop TERM $NODES; cp -a archive copy; NO_ARCHIVE=1 restore $NODES; start $NODES; recover
within 120 pays || die "the restored network does not commit: $(status)"
pay 50 20 record
stop TERM $NODES; victim=sequencer-0
find "$(data $victim)" -name 'archived*.v1' -delete
[ -n "$CONTROL" ] || { rm -r archive/$victim; cp -a copy/$victim archive/; }
start $NODES; ready 30 $NODES || wrong "not ready: $(unready $NODES)- $(tail -1 $victim.log | brief)"
"$H" audit > said 2>&1 || wrong "the audit exits with $?: $(brief 330 < said)"
stop KILL $EXECUTORS; empty $EXECUTORS; start $EXECUTORS
ready 30 $EXECUTORS || wrong "executors that rebuild are not ready: $(unready $EXECUTORS): $(grep -h '^Error' executor-*.log | tail -1 | brief)"
verdict "no lost slot was taken" "a sequencer takes slots of the lost log for its own"
