# A user finds a call that never returns. Right: its executors log its id and stack. The manual's remedy, a mended program under the same
# version, brings the chain back, and the other chain goes on meanwhile. CONTROL=1 makes no such call.
make_net 4 4 "$SHOP"; boot; own=$(of executor-shop)
counts() { "$H" call shop count --from ana --timeout 4s > /dev/null 2>&1; }
counts || die "the first call"
if [ -z "$CONTROL" ]; then
	id=$("$H" call shop spin --from ana --timeout 15s --json 2> /dev/null | grep -o '"id":"[0-9a-f]*"' | tail -1 | cut -d'"' -f4)
	grep "${id:?}" executor-shop-0.log | grep -q 'shop/main.go' || wrong "the log lacks the call's id or its stack"
fi
pays || wrong "the other chain has stopped"
say "$(status)"; say "its executor logs: $(grep -h 'WARN\|ERROR' executor-shop-0.log | brief 500)"
stop KILL $own; start $own; within 10 counts || say "a restart does not help"
stop KILL $own; MENDED=1 start $own; within 30 counts || wrong "the mended program does not help"
verdict "the chain came back" "the chain stays stopped"
