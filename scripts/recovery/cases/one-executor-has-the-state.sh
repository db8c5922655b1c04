# All storage nodes and two executors of three lose their data. Right: a give-up is refused until the owner has named the third one's
# state, and the chain then goes on with every payment. CONTROL=1 keeps the executors' data, and the give-up needs no owner.
make_net 4 4; boot; pay 20 1 record
stop TERM $NODES; empty $STORAGE; [ -n "$CONTROL" ] || empty executor-payments-1 executor-payments-2
start $NODES
gives_up() { "$H" loss give-up --key ana > said 2>&1; }
if [ -z "$CONTROL" ]; then
	asks_for_owner() { gives_up || grep -q 'checkpoint" of executor:payments:0' said; }
	within 60 asks_for_owner && grep -q 'would stop payments' said || wrong "the give-up does not wait for the owner: $(brief 600 < said)"
	"$H" chain checkpoint net/nodes/executor-payments-0 --key ana > said 2>&1 || wrong "the checkpoint is refused: $(brief 600 < said)"
fi
within 60 gives_up || wrong "the give-up is refused: $(brief 600 < said)"
within 60 pays || wrong "nothing commits: $(status)"
while [ $FAILS = 0 ] && read -r _ payee _; do
	"$H" read payments balance account="$payee" --json 2>&1 | grep -q '"balance":1\b' || wrong "the payment to $payee is gone"
done < <(grep committed record)
verdict "the chain goes on from its one state" "a give-up has stopped the chain"
