# The oldest stripe rots in the five archives that hold only parity, which no read needs. Later five others lose their stripes while their nodes run.
# Right: the nodes find the rot at an audit, and the loss by themselves. CONTROL=1 leaves the files alone.
make_net 4 12; new_archive $STORAGE; boot
MEMO=4000 pay 50 2 record; release_shards
stop TERM $STORAGE; start $STORAGE; ready 120 $STORAGE || die "the restart" # so that no routine sample is due
oldest() { local i; for i in "$@"; do find archives/storage-$i-* -name '0000000000000001-*.stripe'; done; }
# A node may also have a stripe of those slots that the log never ordered, and that nobody mends.
mended() { [ "$(sha256sum -c sums 2> /dev/null | grep 'OK$' | cut -d/ -f2 | sort -u | wc -l)" = 5 ]; }
sha256sum $(oldest {7..11}) > sums
[ -n "$CONTROL" ] || for file in $(oldest {7..11}); do dd if=/dev/urandom of="$file" bs=128 seek=1 count=8 conv=notrunc status=none; done
audited() { "$H" audit --to 1024 > said 2>&1 && within 10 mended; }
within 70 audited || wrong "the rot has outlasted an audit: $(brief < said)"
sha256sum $(oldest {0..4}) > sums
[ $FAILS != 0 ] || ready 120 $STORAGE || wrong "not ready: $(unready $STORAGE)"
[ -n "$CONTROL" ] || find archives/storage-{0..4}-* -name '*.stripe' -delete 2> /dev/null
within 70 mended || wrong "the lost stripes are not back: $(status)"
[ $FAILS != 0 ] || payer check record > said || wrong "$(brief 300 < said)"
verdict "rotten and lost stripes are mended" "stripes stay lost on nodes that are ready"
