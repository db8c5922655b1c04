# A gateway and the executors are left running through a recovery, and no other node reaches them. It needs nsenter.
# Right: once the new log runs, no client believes them about an outcome that was lost. CONTROL=1 restores them too.
LIFETIME=60
make_net 4 4; boot; pay 50 1 first
cp net/genesis.json genesis.json # as a user has it, with no registry beside it
back_up; pay 1 1 lost; read -r ID _ < lost
tells() { HARBORLINE_GENESIS=$T/genesis.json "$BIN/harborline" lookup "$ID" payments --json --timeout 8s 2> /dev/null | grep -q '"committed":true'; }
tells || die "the commit cannot be looked up"
moved="$SEQUENCERS $STORAGE gateway-1"; stop TERM $moved; restore $moved; began=$SECONDS
[ -z "$CONTROL" ] || { stop TERM gateway-0 $EXECUTORS; restore gateway-0 $EXECUTORS; start gateway-0 $EXECUTORS; }
# The restored nodes, and the admin who recovers them, get a network of their own.
set_apart
apart="nsenter -n -t ${PID[apart]}"
H=$T/harborline-apart; printf '#!/bin/sh\nexec %s "%s" "$@"\n' "$apart" "$BIN/harborline" > "$H"; chmod +x "$H"
start $moved; recover
within 90 $apart curl -sfo /dev/null "http://$(setting sequencer-0 admin)/readyz" || die "the restored log does not run"
say "the new log runs"
alive gateway-0 || die "the gateway that is cut off has stopped"
if tells; then
	last=$SECONDS; while tells && [ $SECONDS -lt $((began + 150)) ]; do last=$SECONDS; sleep 2; done
	wrong "a verified lookup showed the lost commit until $((last - began)) s after the log was stopped"
fi
verdict "no lost outcome was told" "cut-off nodes tell a lost outcome"
