# Six nodes lack their stripes for a while, so storage saves that pack's slots as shards again. One node is away meanwhile, so the pack
# lacks its margin, and does not count again. Then those six stripes are lost for good.
# All nodes make new indexes, and one starts late. Right: none deletes the shards, which are the only copy. CONTROL=1 keeps the indexes.
# No node deletes what it has archived. So all share one archive, which takes only three of them: too few to rebuild a batch.
make_net 4 12; give_archive archive $STORAGE; boot
MEMO=4000 pay 50 2 record; release_shards
oldest=$(find archive net/nodes -path '*/storage-[0-5]/*' -name '0000000000000001-*.stripe')
stop TERM storage-{0..5}; tar -cf stripes.tar --remove-files $oldest; start storage-{0..5}
owes() { (($(metric "$1" storage_lost_batches) + $(metric "$1" storage_missed_batches))); }
repaired() { (($(metric "$1" storage_repaired_batches_total))); }
broken() { local n; for n in $STORAGE; do owes "$n" || return 1; done; }
within 120 broken || die "the pack does not count as broken"
stop TERM $STORAGE; PRESENT=$(echo storage-{0..10}); tar -xf stripes.tar; start $PRESENT # so that none still counts on the word of the twelfth
has_shards() { local n; for n in $PRESENT; do repaired "$n" && ! owes "$n" || return 1; done; ready 0 $PRESENT; }
within 120 has_shards || die "the shards were not saved again: $(unready $PRESENT)"
stop TERM $PRESENT $GATEWAYS; rm $oldest; [ -n "$CONTROL" ] || rm -r net/nodes/storage-*/data/index
start storage-{1..11} $GATEWAYS; sleep 20; start storage-0
ready 120 $STORAGE || wrong "not ready: $(unready $STORAGE): $("$H" loss show 2>&1 | brief)"
[ $FAILS != 0 ] || payer check record > said || wrong "$(brief 300 < said)"
for n in $PRESENT; do ! owes "$n" && ! repaired "$n" || wrong "$n no longer had all its shards"; done
verdict "new indexes lost nothing" "storage has deleted shards of a broken pack"
