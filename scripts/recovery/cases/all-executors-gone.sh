# All three executors' machines of a chain are gone for good, and so is its owner's key. The admins have theirs.
# Right: they can give the chain new executors, so that its users get at their funds. CONTROL=1 still has the owner's key.
"$H" keys new owner > /dev/null 2>&1 || die "keys new"
make_net 4 4 "owner = \"$("$H" keys show owner)\""; boot; pay 200 3 record
stop KILL $EXECUTORS
for i in 0 1 2; do
	new=$(successor new-$i $((12500 + 2 * i)) --chain-genesis net/nodes/executor-payments-0/chain-genesis) || die "keygen"
	"$H" chain replace-executor payments $i --executor "$new" --key ana ${CONTROL:+--key owner} > said 2>&1 || { wrong "$(brief < said)"; break; }
	start new-$i
done
[ $FAILS != 0 ] || { within 60 pays && payer check record; } || wrong "the chain did not come back whole"
verdict "the chain came back, and lost nothing" "without its owner's key a chain is gone with its executors"
