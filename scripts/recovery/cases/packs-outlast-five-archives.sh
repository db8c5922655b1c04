# Storage has packed some payments and let their shards go. Five of twelve nodes lose their disks and archives, and later five others.
# Right: every payment can be fetched from the seven that are left, both times. CONTROL=1 only stops the five.
# With WEED set to SeaweedFS's program, the archives are buckets.
make_net 4 12; [ -z "${WEED:-}" ] || start_s3; new_archive $STORAGE; boot
MEMO=4000 pay 50 4 record; release_shards
for five in "$(printf 'storage-%d ' 0 1 2 3 4)" "$(printf 'storage-%d ' 5 6 7 8 9)"; do
	stop KILL $five $GATEWAYS; start $GATEWAYS; [ -n "$CONTROL" ] || { empty $five; new_archive $five; }
	payer check record > said || wrong "without $five: $(brief 300 < said)"
	start $five; ready 120 $STORAGE || wrong "not ready: $(unready $STORAGE)"
done
[ "$(metric storage-11 packs_read_sections_total)" -gt 0 ] || wrong "nothing was read from a pack"
"$H" audit > said 2>&1 || wrong "the audit fails: $(brief < said)"
verdict "packs bear five lost archives, and are repaired" "packed payments were lost"
