# The network is restored and recovered as the manual says, and no node lies. One indexer runs through it, and two are started again:
# from the cursor, and from the slot's number that they had stored. Right: each is told the slot to go back to, and from there an
# indexer has just the payments that the log has. CONTROL=1 restarts the network without the restore, and they all go on.
LIFETIME=60
make_net 4 4; boot; pay 50 1 first
cp net/genesis.json genesis.json # as a user has it, with no registry beside it
watch() { HARBORLINE_GENESIS=$T/genesis.json "$H" watch payments --json "$@"; }
HARBORLINE_GENESIS=$T/genesis.json "$H" watch payments --json --from-slot 1 > running 2> /dev/null & PID[indexer]=$!
back_up; pay 50 8 lost; next=$(($(slot) + 1))
watch --from-slot 1 --until-slot $((next - 1)) > index || die "watch"
field() { tail -1 "$2" | grep -o "\"$1\":\"\?[0-9a-f.-]*" | tr -d '"' | cut -d: -f2; }
cursor=$(field cursor index)
stop TERM $NODES
if [ -n "$CONTROL" ]; then boot; else restore $NODES; start $NODES; recover; fi
within 100 pays || die "nothing commits: $(status)"
pay 50 12 later
within 60 past "$next" || die "the log did not pass slot $next"
watch --from-slot "$next" --until-slot "$(slot)" > by-number
watch --from-slot "$cursor" --until-slot "$(slot)" > by-cursor
sleep 1; stop TERM indexer
has() { cut -d' ' -f1 "$1" | grep -cFf - "$2"; }
for indexer in running by-number by-cursor; do
	if [ -z "$CONTROL" ]; then
		grep -q '"code":"rolled_back"' $indexer || { wrong "the indexer $indexer was not told: $(tail -1 $indexer | brief)"; continue; }
		kept=$(field kept_slot $indexer) from=$(field cursor $indexer)
		say "the indexer $indexer is told to go back to slot $kept"
		awk -F'"slot":' -v kept="$kept" '$2 + 0 <= kept' index > $indexer
		watch --from-slot "$from" --until-slot "$(slot)" >> $indexer || wrong "it cannot go on from $from"
		[ "$(has first $indexer) $(has lost $indexer)" = "50 0" ] || wrong "it has not kept just the payments that the log has kept"
	fi
	[ "$(has later $indexer)" = 600 ] || wrong "the indexer $indexer has $(has later $indexer) of the 600 later payments"
done
verdict "each indexer is exact" "an indexer skips confirmed payments after a recovery, or keeps lost ones"
