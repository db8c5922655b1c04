# The network is restored exactly as the manual says, and no node lies. An indexer, as in docs/recipes.md, is started again from
# the slot that it had stored. Right: it gets every payment that the restored log has confirmed, or an error that says that its
# position is of a lost log. CONTROL=1 restarts the network without the restore.
make_net 4 4; boot; pay 50 1 first
stop TERM $NODES; cp -a net/nodes backup; boot
pay 50 8 lost; next=$(($(slot) + 1))
"$H" watch payments --from-slot 1 --until-slot $((next - 1)) --json > index || die "watch"
stop TERM $NODES; [ -n "$CONTROL" ] || put_back backup $NODES; boot
pay 50 12 later
within 60 past "$next" || die "the log did not pass slot $next"
if "$H" watch payments --from-slot "$next" --until-slot "$(slot)" --json >> index; then
	missed=$((600 - $(cut -d' ' -f1 later | grep -cFf - index)))
	say "the indexer went on from slot $next without an error"
	[ $missed = 0 ] || wrong "it lacks $missed of the 600 payments that were confirmed after the restore"
fi
verdict "the indexer is exact, or was told" "an indexer silently skips confirmed payments after a restore"
