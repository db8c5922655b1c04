# The network is restored and recovered as the manual says, which loses an EVM chain's payment. One of the chain's servers runs through
# it, one is stopped meanwhile, and one is new. Right: none shows the payment, its nonce is free again, and all have the same blocks.
# CONTROL=1 restarts the network without the restore, and they all keep the payment.
sender=0xf39fd6e51aad88f6f4ce6ab8827279cfffb92266 payee=0x1111111111111111111111111111111111111111
# These pay 1, 2 and 4 wei. The last two have the same nonce.
first=0xf86380843b9aca00825208941111111111111111111111111111111111111111018032a01fa7bc552164a6486d9001c5a6fbeb41242cd899419f17531d3e2ce82b63bff7a02c2a91ae36f745e58758c23dea0272e1f33f36846caa6bab589108bf37718cc9
lost=0xf86301843b9aca00825208941111111111111111111111111111111111111111028031a058a48bb426ca1bc28f53f9c96e02dae75e5c6be14a18da8c761005f6f2bb1799a0304c70146236594822901648a556b44cc6c9aff4aab2744702992a765d23ff96
later=0xf86301843b9aca00825208941111111111111111111111111111111111111111048032a0f67dbcaf3cd6b226706e9e3303577292cda7020c01becd6c0b5a15604cc36ed4a076555fcc9fa6b7a301bb343c59b2b66cb8e76e09573c87d37e92478d902081fd
serve() { harborline-evm serve evm --data evm.json --store "store-$1" --listen "127.0.0.1:$((13100 + $1))" >> "server-$1.log" 2>&1 & PID[server-$1]=$!; }
ask() { curl -sm 30 "http://127.0.0.1:$((13100 + $1))" -d "{\"jsonrpc\":\"2.0\",\"id\":1,\"method\":\"eth_$2\",\"params\":[${3:-}]}"; }
lands() { ask 0 sendRawTransactionSync "\"$1\"" | tee receipt | grep -q '"status":"0x1"'; }
shows() { ask "$1" getBalance "\"$payee\"" | grep -q "\"result\":\"$2\""; }
field() { grep -o "\"$1\":\"0x[0-9a-f]*\"" receipt | cut -d: -f2; }

LIFETIME=60
make_net 4 4; boot
echo "{\"alloc\": {\"$sender\": {\"balance\": \"1000000000000000000\"}}}" > evm.json
for i in 0 1 2; do seats+=(--executor "$(successor executor-evm-$i $((13000 + 2 * i)) --chain-genesis evm.json)"); done
"$H" chain register evm --program "$BIN/harborline-evm" --data evm.json --evm-id 7 --key ana "${seats[@]}" > /dev/null || die "registering"
NODES=$(ls net/nodes); start $(of executor-evm); serve 0; serve 1
within 60 lands $first || die "the first payment: $(brief < receipt)"
ready 60 $NODES || die "not ready: $(unready $NODES)" # or the backup is not whole
back_up
lands $lost && within 30 shows 1 0x3 || die "the second payment: $(brief < receipt)"
stop TERM server-1 $NODES
gone=$(field transactionHash) balance=0x5
if [ -n "$CONTROL" ]; then boot; later=$lost balance=0x3; else restore $NODES; start $NODES; recover; fi
within 100 pays || die "nothing commits: $(status)"
serve 1; serve 2
within 60 lands $later || wrong "the nonce is not free: $(brief < receipt)"
for server in 0 1 2; do
	within 30 shows $server $balance || wrong "server $server gives $(ask $server getBalance "\"$payee\""): $(tail -2 server-$server.log | brief)"
	ask $server getHeaderByHash "$(field blockHash)" | grep -q parentHash || wrong "server $server has other blocks"
	[ -n "$CONTROL" ] || ask $server getTransactionReceipt "$gone" | grep -q '"result":null' || wrong "server $server has the lost receipt"
done
verdict "each server has just the blocks of the log" "a server keeps what a recovery has lost"
