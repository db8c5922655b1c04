# Five storage machines of twelve are gone for good, with their keys, and so are both gateways'. The log runs on, but nothing can be saved or changed.
# The admins sign on separate machines. Right: a recovery loses nothing. CONTROL=1 loses only the data of those nodes.
make_net 4 12; boot; pay 50 2 record
gone=$(echo storage-{0..4} $GATEWAYS); stop KILL $gone; empty $gone
if [ -n "$CONTROL" ]; then start $gone; else
	seats=(); for i in 0 1 2 3 4; do seats+=(--replace "storage:$i=$(successor new-$i $((12500 + 2 * i)))"); done
	url=http://127.0.0.1:12520; seats+=(--replace "gateway:0=$(successor new-gateway 12521 --url $url),$url")
	for file in pause.recovery era.recovery; do
		{ "$H" recover "${seats[@]}" --out $file && "$H" recover sign $file --key ana && "$H" recover submit $file; } > said 2>&1 || wrong "$(cat said)"
	done
	start $(of new)
fi
within 57 pays || wrong "nothing commits: $(status)"
[ $FAILS != 0 ] || { payer check record && "$H" audit; } || wrong "the record does not hold"
verdict "the network went on, and lost nothing" "the network cannot go on"
