# All storage nodes share one archive, as their operator has insisted. It is lost, and they get an empty one. The old batches are gone,
# but every chain has run them. Right: once the admins have given those up, storage gets ready again, and a dead node can be replaced.
# CONTROL=1 loses the files of one node only, so nothing may be given up.
make_net 4 4; give_archive archive $STORAGE
for n in $STORAGE; do echo "accept_shared_loss = true" >> "net/nodes/$n/node.toml"; done
boot; MEMO=4000 pay 50 4 old; release_shards
[ -n "$(find archive -name '*.stripe')" ] || die "nothing was archived"
say "with one archive for all: $(status)"
stop TERM $STORAGE; rm -r archive/*/storage-${CONTROL:+0}*; start $STORAGE
settled() { local was; was=$("$H" loss show); sleep 5; [[ $was == Lost* && $was == "$("$H" loss show)" ]]; }
within 45 settled
"$H" loss give-up --key ana > said 2>&1 && [ -n "$CONTROL" ] && wrong "batches that can be rebuilt were given up"
say "$(brief 600 < said)"
ready 75 $STORAGE || wrong "not ready: $(unready $STORAGE)"
within 20 pays && say "new payments commit" || wrong "nothing commits"
say "$(status)"
stop KILL storage-3
"$H" member replace storage:3 "$(successor new 12500)" --key ana > said 2>&1 || wrong "a dead node cannot be replaced: $(brief < said)"
start new; ready 60 new || wrong "its successor is not ready"
[ -n "$CONTROL" ] || audit_shows "the admins give up"
verdict "storage went on" "after a loss of old batches, no storage node is ever ready or can be replaced"
