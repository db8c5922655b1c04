# The whole network is lost under load, and its backup is restored on machines with other addresses. A storage node had been replaced after the backup.
# Right: a client that knows only the genesis and the new registry finds all that was confirmed before the backup. CONTROL=1 only restarts the network.
LIFETIME=60
make_net 4 4; boot; pay 50 2 record
WAIT=2s MEMO=4000 payer send 300 6 > /dev/null 2>&1 & PID[load]=$!
sleep 2; back_up
"$H" member replace storage:3 "$(successor new 12500)" --key ana > /dev/null || die "the replacement"
stop KILL $NODES; wait "${PID[load]}"
if [ -n "$CONTROL" ]; then start $(but storage-3) new; else
	rm -r net; "$H" restore --real backup net > restored || die "the restore"
	seats=()
	for n in $GATEWAYS $SEQUENCERS $STORAGE; do
		sed -i s/127.0.0.1/127.0.0.2/ "net/nodes/$n/node.toml"
		key=$(sed -n "s/^${n/-/:} .* key is \(.*\)\./\1/p" restored) api=$(setting $n api)
		seats+=(--replace "${n/-/:}=$key@$(setting $n listen)${api:+,http://$api}")
	done
	start $NODES; recover "${seats[@]}"
fi
within 100 pays || wrong "nothing commits: $(status)"
[ $FAILS != 0 ] || { payer check record && "$H" audit; } || wrong "the record does not hold"
verdict "the network went on at the other site" "a network cannot be restored at other addresses"
