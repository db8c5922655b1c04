# The archives of the sequencers and of storage are lost together. The operator gives up the old slots, and then the packed batches after them.
# Right: storage gets ready, packs go on, and a backup can be taken. CONTROL=1 loses only storage's archives.
make_net 4 4; new_archive $SEQUENCERS $STORAGE; boot; MEMO=1000 pay 50 2 old; archive_all $SEQUENCERS
stop TERM $SEQUENCERS; sed -i '/^keep = /d' net/nodes/sequencer-*/node.toml; start $SEQUENCERS; within 30 pays || die "nothing commits"
MEMO=4000 pay 50 2 later; release_shards
losers="$STORAGE $([ -n "$CONTROL" ] || echo $SEQUENCERS)"
stop TERM $losers; for n in $losers; do rm -r archives/$n-*/*; done; start $losers
if [ -z "$CONTROL" ]; then
	logged() { local n; for n in $SEQUENCERS; do grep -q 'old slots.*last=' "$n.log" || return 1; done; }
	within 90 logged || die "the sequencers log no lost slots"
	range=$(sed -n 's/.*old slots.* first=\([0-9]*\) last=\([0-9]*\).*/\1, \2/p' sequencer-*.log | sort -nk2 | head -1)
	say "the slots $range are given up"
	for n in $SEQUENCERS $STORAGE $EXECUTORS; do stop TERM "$n"; sed -i "1i lost_slots = [[$range]]" "net/nodes/$n/node.toml"; start "$n"; done
fi
stop TERM $GATEWAYS; start $GATEWAYS # they remember recent slots
ready 90 $SEQUENCERS $GATEWAYS && within 30 pays || die "the log does not run: $(status)"
given_up() { "$H" loss give-up --key ana > said 2>&1; say "$(brief < said)"; ready 8 $STORAGE; }
within 120 given_up || wrong "not ready: $(unready $STORAGE)- $(status 600)"
[ $FAILS != 0 ] || within 120 pays_until_packed "$(slot)" || wrong "packs do not go on"
"$H" backup net backup > said 2>&1 || wrong "no backup can be taken: $(brief < said)"
verdict "the batches are given up, and storage goes on" "the lost batches cannot be given up"
