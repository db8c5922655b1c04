# The network is restored and recovered as the manual says. Over a minute later, one gateway of two answers a lookup with an outcome that it
# has kept from the lost log, beside a header of the new one. It needs no key for that. Right: a new client does not believe it, and still gets
# the proof of a payment that was kept. CONTROL=1 restarts the network without the restore, so that the kept outcome is true.
LIFETIME=60
make_net 4 4; boot; pay 50 1 first
back_up; pay 1 1 lost; read -r ID PAYEE _ SLOT _ < lost; replayer keep "$ID" || die "keeping the answer"
stop TERM $NODES; minute=$((SECONDS + 65))
if [ -n "$CONTROL" ]; then boot; else restore $NODES; start $NODES; recover; fi
cp net/genesis.json genesis.json; HARBORLINE_GENESIS=$T/genesis.json # as a user has it, with no registry beside it
within 100 pays || die "nothing commits: $(status)"
pay 50 3 later; within 60 past "$SLOT" || die "the log did not pass slot $SLOT"
while [ $SECONDS -lt $minute ]; do sleep 1; done
told=$(replayer ask "$ID") || die "$told"
balance=$("$H" read payments balance account="$PAYEE" --json | grep -o '"balance":[0-9]*' | cut -d: -f2)
say "the payee has ${balance:?}; Lookup gives: $told"
[[ $told == "verified: committed"* ]] && believed=1 || believed=0
[ $believed = "$balance" ] || wrong "the lookup contradicts the balance"
payer check first > said || wrong "$(head -1 said | brief)"
verdict "the lookup is true" "a client verifies the commit of a payment that the log does not have"
