# A call breaks a tie between two bidders by a map's order, so two replicas of three agree, and it commits. It is called until the chain stops.
# Right: the owner can get the chain back. This tries all that the manual has: a restart, a mended program, and empty data folders. Each can
# succeed by luck, if it draws what the log has admitted. THREE=1 splits all three replicas by the clock instead, so that nothing is admitted.
# CONTROL=1 runs the mended program from the start.
export MENDED=$CONTROL
make_net 4 4 "$SHOP"; boot; own=$(of executor-shop)
call() { "$H" call shop "$1" --from ana --timeout 4s > /dev/null 2>&1; }
# The runbook's step for RootsDiverged.
rebuild() { local n; for n in $(ended $own); do empty $n; start $n; done; sleep 0.5; all_ready $own; }
call count || die "the first call"
awards=0
if [ -n "${THREE:-}" ]; then call stamp; else
	while [ $awards -lt 6 ] && call award; do awards=$((awards + 1)); sleep 2; within 20 rebuild || break; done
	while [ $awards -lt 8 ] && call award; do awards=$((awards + 1)); done
fi
say "$awards awards have committed. $(status)"
again() { stop KILL $own; ${2:-:} $own; start $own; within 15 call count || { say "$1: $(tail -1 executor-shop-0.log | brief 300)"; false; }; }
again "after a restart" || MENDED=1 again "with the mended program" || MENDED=1 again "with that and empty folders" empty ||
	wrong "no step of the manual brings the chain back"
verdict "the chain came back" "a call that went by a map's order has ended its chain"
