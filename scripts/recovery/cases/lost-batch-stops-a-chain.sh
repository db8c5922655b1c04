# A payment is saved while its chain's executors are frozen. They crash, and 9 of the 12 storage nodes lose their disks, which is past
# the bound. Right: once the admins have given up what is lost, the chain goes on without that payment and with all earlier ones. That
# holds on emptied executors too, and when the batch turns up again. CONTROL=1 loses 5 disks, so nothing may be given up.
make_net 4 12; boot; pay 50 1 record; sleep 12
stop TERM $EXECUTORS; cp -a net/nodes before; start $EXECUTORS; ready 30 $EXECUTORS || die "executors"
signal STOP $EXECUTORS; UNTIL_SAVED=1 payer send 1 1 > open 2> /dev/null
[ "$(cut -d' ' -f4 open)" != 0 ] || die "the payment was not saved"
sleep 2 # for the storage nodes beyond the quorum
lost=$(seq -f storage-%g 0 $([ -n "$CONTROL" ] && echo 4 || echo 8))
stop KILL $NODES; cp -a net/nodes disks; empty $lost; start $NODES
shows() { "$H" loss show 2> /dev/null | grep -q 'has not run'; }
within 30 shows
"$H" loss give-up --key ana > said 2>&1 && [ -n "$CONTROL" ] && wrong "batches that can be rebuilt were given up"
say "$(brief 600 < said)"
within 75 pays || wrong "nothing commits: $(status 600)"

has() { "$H" read payments balance account="$(head -50 "$1" | tail -1 | cut -d' ' -f2)" --json 2>&1 | grep -q "\"balance\":$2\\b"; }
# holds WHEN: every executor has the same past, since any two of them are a quorum.
holds() {
	local n
	ready 45 $EXECUTORS || wrong "$1: not ready: $(unready $EXECUTORS)"
	for n in executor-payments-1 executor-payments-2; do
		signal STOP $n
		within 20 pays && has record 1 && has open "${CONTROL:-0}" || wrong "$1: the balances are wrong, or nothing commits without $n"
		signal CONT $n
	done
}
holds "after the loss"
[ -n "$CONTROL" ] || { "$H" lookup "$(head -1 record | cut -d' ' -f1)" > said 2>&1; grep -q "batch was given up" said; } || wrong "a lookup: $(brief < said)"
ready 60 $STORAGE || wrong "not ready: $(unready $STORAGE)"
stop KILL executor-payments-0; empty executor-payments-0; rm -rf net/nodes/executor-payments-0/checkpoints; start executor-payments-0
holds "with one executor on a new disk"
kept() { [ -n "$CONTROL" ] || [ "$(ls net/nodes/executor-*/checkpoints/own-* | wc -l)" = 3 ]; }
within 30 kept; stop KILL $EXECUTORS; empty $EXECUTORS; start $EXECUTORS
holds "with all executors emptied"
# With one old disk, 4 nodes have the batch again. One executor returns to a time before the loss, and so runs it at first.
stop KILL storage-0 executor-payments-0; put_back disks storage-0; start storage-0
fetches() { "$H" fetch "$(cut -d' ' -f1 open)" --slot "$(cut -d' ' -f4 open)" --batch "$(cut -d' ' -f5 open)" > said 2>&1; }
within 30 fetches || die "the batch has not turned up: $(brief < said)"
put_back before executor-payments-0; start executor-payments-0
holds "with an old disk back"
[ -n "$CONTROL" ] || audit_shows "the admins give up"
verdict "the chain went on" "one lost batch stops its chain for good"
