# A call breaks a tie between two bidders by a map's order, so two replicas of three agree, and it commits. It is called until the chain stops.
# Right: the owner gets the chain back from a checkpoint, with a mended program, and it then outlasts emptied executors too.
# THREE=1 splits all three replicas by the clock instead, so that nothing is admitted.
# CONTROL=1 runs the mended program from the start.
export MENDED=$CONTROL
make_net 4 4 "$SHOP"; boot; own=$(of executor-shop)
call() { "$H" call shop "$1" --from ana --timeout 4s > /dev/null 2>&1; }
# The runbook's step for RootsDiverged.
rebuild() { local n; for n in $(ended $own); do empty $n; start $n; rebuilt=$n; done; sleep 0.5; all_ready $own; }
call count || die "the first call"
awards=0 rebuilt= agreed=$(slot)
if [ -n "${THREE:-}" ]; then call stamp; else
	while [ $awards -lt 6 ] && call award; do
		awards=$((awards + 1)); sleep 2; within 20 rebuild || { signal KILL $rebuilt; break; }
		agreed=${mended:-$agreed} mended=$(slot)
	done
	while [ $awards -lt 8 ] && call award; do awards=$((awards + 1)); done
fi
say "$awards awards have committed. $(status)"
# An executor that runs on past the last report agrees with all that the log has admitted. If all differ and stop, the last to stop does.
reported=$(($(slot) + 100)); judged() { ! alive $1 || { is_ready $1 && [ "$(metric $1 executor_slot)" -gt $reported ]; }; }
payer send 50 4 > /dev/null 2>&1 & PID[payer]=$! # an idle log would not come that far in time
for n in $own; do within 20 judged $n || wrong "$n is neither ready nor stopped"; done
chosen=$(basename "$(ls -t executor-shop-*.log | head -1)" .log)
for n in $own; do alive $n && chosen=$n; done
# All may stop only if no two agree. So each must name a root of both peers, and none from a split that was mended before the last.
differs() { [ "0$(tail -3 $1.log | sed -n "s/.*executor ${2##*-} signed [^ ]* for slot \([0-9]*\).*/\1/p" | tail -1)" -gt $agreed ]; }
alive $chosen || for n in $own; do
	tail -3 $n.log | grep -q outvoted || wrong "no executor runs, and $n has not stopped as outvoted"
	for peer in $own; do [ $n = $peer ] || differs $n $peer || wrong "no executor runs, though $n agrees with $peer"; done
done
stop TERM $own
"$H" chain checkpoint "net/nodes/${chosen:?}" --key ana > said 2>&1 || wrong "the checkpoint was refused"
say "$(brief 600 < said)"
back() { MENDED=1 start $own; within 15 call count && ready 30 $own || wrong "$1: not ready: $(unready $own): $(tail -qn1 executor-shop-*.log | brief 900)"; }
back "from the checkpoint"
stop KILL $own; empty $own; back "with emptied executors"
stop KILL $own; empty $own; rm -r net/nodes/executor-shop-*/checkpoints
"$H" chain checkpoint "net/nodes/$chosen" --from-genesis --new-results --key ana > said 2>&1 || wrong "$(brief < said)"
back "without any checkpoint"
audit_shows "shop goes on from the checkpoint"
verdict "the chain came back" "a call that went by a map's order has ended its chain"
