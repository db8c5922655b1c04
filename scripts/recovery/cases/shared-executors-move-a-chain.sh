# A chain leaves its shared executors seat by seat and returns, and a new one joins them. Right: every call commits meanwhile, and no shared
# process has to start again. Then they come back from a backup, and enter a new era. CONTROL=1 leaves out the moves.
make_net 4 4 "$SHOPS"; own=$(of shared); give_archive archive $own; boot
serves() { curl -sfm 2 -o /dev/null "http://$(setting "$1" admin)/readyz?chain=$2"; }
moves() { "$H" chain replace-executor shop-2 "$@" --dir net --key ana > said 2>&1 || wrong "$(cat said)"; }
(until [ -e done ]; do for i in 1 2; do calls shop-$i || echo "shop-$i" >> failed; done; done) & PID[caller]=$!
for i in 0 1 2; do
	[ -z "$CONTROL" ] || break
	moves $i --executor "$(successor executor-shop-own-$i $((13000 + 2 * i)) --chain-genesis empty.json)"
	start executor-shop-own-$i; ready 30 executor-shop-own-$i || wrong "the chain's own executor $i is not ready"
done
for i in 0 1 2; do
	[ -z "$CONTROL" ] || break
	moves $i --shared shops
	within 30 serves shared-shops-$i shop-2 || wrong "the chain has not returned to shared executor $i"
done
"$H" chain run shop-4 --dir net --shared shops --program "$BIN/shop" --data empty.json --key ana > run.log 2>&1 & PID[run]=$!
within 30 grep -q 'shop-4 is ready' run.log && calls shop-4 || wrong "a new chain has not joined: $(cat run.log)"
stop TERM run; touch done; wait "${PID[caller]}"
[ ! -e failed ] || wrong "calls have failed meanwhile: $(brief < failed)"
[ -z "$(ended $own)" ] && ! grep -q ERROR shared-shops-*.log || wrong "a shared executor has ended or failed: $(grep -h ERROR shared-shops-*.log)"

back_up; calls shop-1; stop KILL $own sequencer-2 sequencer-3; restore $own; start $own sequencer-2; stop KILL sequencer-2
recover --replace sequencer:2="$(successor sequencer-2b 13010)" --replace sequencer:3="$(successor sequencer-3b 13012)"
grep -q 'executors *15 of 15 answer' plan || wrong "the plan misses seats: $(grep executors plan)"
start sequencer-2b sequencer-3b
for i in 1 2 3 4; do within 60 calls shop-$i || wrong "shop-$i has not entered the era"; done

# A shared executor that loses its last chain retires.
lone=$(successor shared-shop-lone 13020 --shared); "$H" chain new-executor shop-2 --into net/nodes/shared-shop-lone --dir net > /dev/null
moves 0 --executor "$lone"; start shared-shop-lone; ready 30 shared-shop-lone || wrong "a shared executor with its own key is not ready"
moves 0 --shared shops; wait "${PID[shared-shop-lone]}"
[ $? = 3 ] && grep -q erased net/nodes/shared-shop-lone/node.key || wrong "it has not retired with its last chain"
verdict "chains came and went, and all entered the era" "a shared executor has failed a chain"
