# A gateway and the executors are left running through a restore, and no sequencer reaches them. It needs nsenter.
# Right: they tell no outcome that the restore has lost. CONTROL=1 restores them too.
make_net 4 4; boot; pay 50 1 first
stop TERM $NODES; cp -a net/nodes backup; boot; pay 1 1 lost; read -r ID _ < lost
moved="$SEQUENCERS $STORAGE gateway-1"; stop TERM $moved; put_back backup $moved; began=$SECONDS
[ -z "$CONTROL" ] || { stop TERM gateway-0 $EXECUTORS; put_back backup gateway-0 $EXECUTORS; start gateway-0 $EXECUTORS; }
# The restored nodes get a network of their own.
unshare -n sh -c 'ip link set lo up; exec sleep 300' & PID[apart]=$!; sleep 1
apart="nsenter -n -t ${PID[apart]}"
for n in $moved; do $apart "$H" node "net/nodes/$n" >> "$n.log" 2>&1 & PID[$n]=$!; done
within 30 $apart curl -sfo /dev/null "http://$(setting sequencer-0 admin)/readyz" || die "the restored log does not run"
tells() { "$H" lookup "$ID" payments --json --timeout 8s 2> /dev/null | grep -q '"committed":true'; }
if tells; then
	last=$SECONDS; while tells && [ $SECONDS -lt $((began + 90)) ]; do last=$SECONDS; sleep 2; done
	wrong "a verified lookup showed the lost commit until $((last - began)) s after the log was stopped"
fi
verdict "no lost outcome was told" "cut-off nodes tell a lost outcome"
