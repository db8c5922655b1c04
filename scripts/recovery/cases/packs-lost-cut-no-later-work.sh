# The network is restored from a backup, and storage's archives are gone with the old packs. One small chain's executors have no backup.
# Right: the plan that is offered keeps the later payments, which the backup has in full. CONTROL=1 keeps the archives.
LIFETIME=60
make_net 4 4 "$SHOP"; new_archive $STORAGE; boot; within 30 calls shop || die "the shop does not run"; release_shards
stop TERM $STORAGE; sed -i '/^keep = \|^segment = /d' net/nodes/storage-*/node.toml; start $STORAGE; ready 60 $STORAGE || die "not ready"
pay 50 4 record; back_up
stop KILL $NODES; [ -n "$CONTROL" ] || rm -r archives/*/*
NO_ARCHIVE=1 restore $NODES; empty $(of executor-shop); start $NODES
settled() { sleep 5; "$H" recover > plan 2>&1 && ! grep -q 'Run this again' plan; }
within 120 settled || wrong "no plan: $(tail -4 plan | brief 400)"
kept=$(sed -n 's/.*KEPT  All up to slot \([0-9]*\).*/\1/p' plan); say "the plan keeps slot $kept"
[ "$(awk -v kept="${kept:-0}" '$4 > kept' record | wc -l)" = 0 ] || wrong "$(brief 900 < plan)"
verdict "the plan keeps what the backup has" "the plan undoes payments that the backup has in full"
