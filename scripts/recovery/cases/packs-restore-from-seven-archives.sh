# Every machine is lost, with five of storage's twelve archives. The backup is older than the payments, whose shards were never archived.
# Right: a restore and a recovery bring back every packed payment. CONTROL=1 loses no archive.
LIFETIME=60 PRODUCTION=${PRODUCTION-1}
make_net 4 12; [ -z "${WEED:-}" ] || start_s3; new_archive $STORAGE $SEQUENCERS; boot; sleep 3
[ -n "$PRODUCTION" ] || release_shards; back_up
MEMO=4000 pay 50 4 record; archive_all $SEQUENCERS; [ -n "$PRODUCTION" ] || release_shards
stop KILL $NODES; expire_pieces
five=$([ -n "$CONTROL" ] || printf 'storage-%d\n' 0 2 4 6 8)
restore $(but $five); NO_ARCHIVE=1 restore $five; new_archive $five
start $NODES; sleep 5; recover
within 150 pays || wrong "nothing commits: $(status)"
ready 60 $NODES || wrong "not ready: $(unready $NODES)"
[ $FAILS != 0 ] || { payer check record && "$H" audit; } || wrong "the record does not hold"
verdict "seven archives restore what was packed" "packed payments were lost"
