# Three chains share their executors. One meets a call that never returns, and one is not repeatable. Right: the third never notices,
# and status and health name only the two. After a kill, the shared notes hold each chain to its answers. CONTROL=1 makes no such calls.
make_net 4 4 "$SHOPS"; boot; own=$(of shared)
serves() { curl -sfm 2 -o /dev/null "http://$(setting shared-shops-0 admin)/readyz?chain=$1"; }
for i in 1 2 3; do calls shop-$i || die "the first call of shop-$i"; done
if [ -z "$CONTROL" ]; then
	calls shop-1 spin; calls shop-2 stamp
	within 10 grep -q 'has not returned.*chain=shop-1' shared-shops-0.log || wrong "the log does not name the call that loops"
	! serves shop-1 || wrong "the chain that loops is said to be ready"
	said=$(status 2000); say "$said"
	[[ $said == *"shop-1 is stopped"* && $said != *executor:shop-3* ]] || wrong "status does not name just the chains in trouble"
fi
for i in 1 2 3 4 5; do calls shop-3 || wrong "a neighbour's call has failed"; done
serves shop-3 || wrong "a neighbour is said not to be ready"
[ -z "$(ended $own)" ] || wrong "a shared executor has ended: $(ended $own)"

# restart REASON: shop-2 must stop for that reason, and no other chain.
restart() {
	rm shared-shops-*.log; MENDED=1 start $own
	within 30 calls shop-1 || wrong "the mended program does not help"
	within 30 calls shop-3 || wrong "the neighbour has not come back"
	[ -n "$CONTROL" ] || within 10 grep -q "chain=shop-2.*\($1\)" shared-shops-*.log || wrong "a chain whose results differ has not stopped"
	[ -z "$(ended $own)" ] || wrong "that has ended a shared executor"
}
stop KILL $own; restart 'outvoted\|results differ\|diverge'
if [ -z "$CONTROL" ]; then
	# An outvoted seat has saved its state. Only without that does it run the call again.
	stop KILL $own; rm -rf net/nodes/shared-shops-*/data/seats/shop-2/chain; restart 'results differ\|diverge'
	MENDED=1 "$H" chain checkpoint net/nodes/shared-shops-0/seats/shop-2 --from-genesis --new-results --key ana > said 2>&1 || wrong "$(cat said)"
fi
within 60 calls shop-2 || wrong "the chain has not gone on from its checkpoint"
verdict "each chain's trouble stayed its own" "a chain has harmed its neighbours"
