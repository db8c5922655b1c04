# All three executors' machines of a chain are gone for good, and so is its owner's key. The admins have theirs.
# Right: they can appoint an owner who gives the chain new executors, so that its users get at their funds, but not before the
# old owner has had the time to object. CONTROL=1 still has the owner's key, which objects.
for name in owner dan; do "$H" keys new $name > /dev/null 2>&1 || die "keys new"; done
make_net 4 4 "owner = \"$("$H" keys show owner)\""; boot; pay 200 3 record
stop KILL $EXECUTORS
"$H" chain appoint payments dan --key ana --key dan > said 2>&1 || wrong "$(brief < said)"
say "$(status)"
takes_over() { "$H" chain take-over payments --key dan > said 2>&1; }
takes_over && wrong "the old owner had no time to object"
if [ -n "$CONTROL" ]; then
	owner=owner; "$H" chain object payments --key owner > said 2>&1 || wrong "$(brief < said)"
	within 70 takes_over && wrong "the objection did not count"
else
	owner=dan; within 90 takes_over || wrong "$(brief < said)"
fi
for i in 0 1 2; do
	new=$(successor new-$i $((12500 + 2 * i)) --chain-genesis net/nodes/executor-payments-0/chain-genesis) || die "keygen"
	"$H" chain replace-executor payments $i --executor "$new" --key $owner > said 2>&1 || { wrong "$(brief < said)"; break; }
	start new-$i
done
[ $FAILS != 0 ] || { within 60 pays && payer check record; } || wrong "the chain did not come back whole"
audit_shows "the admins appoint"
verdict "the chain came back, and lost nothing" "without its owner's key a chain is gone with its executors"
