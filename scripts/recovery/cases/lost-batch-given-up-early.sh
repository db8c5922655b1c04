# On a network of two chains, storage loses a batch that its chain has not run. Right: it cannot be given up while a copy of a bundle
# in it could commit, and it can once that time has passed. CONTROL=1 has one chain, and so no bundles to wait for.
LIFETIME=60 make_net 4 4 "$([ -n "$CONTROL" ] || echo "$SHOP")"; boot; pay 5 1 record
stop TERM $EXECUTORS; start $EXECUTORS; ready 30 $EXECUTORS || die "executors"
signal STOP $EXECUTORS; sent=$SECONDS; UNTIL_SAVED=1 payer send 1 1 > open 2> /dev/null
[ "$(cut -d' ' -f4 open)" != 0 ] || die "the payment was not saved"
stop KILL $NODES; empty storage-0 storage-1 storage-2 storage-3; start $NODES
shows() { "$H" loss show 2> /dev/null | grep -q 'has not run'; }
within 30 shows || die "no loss is shown"
gives_up() { "$H" loss give-up --key ana > said 2>&1; }
within 120 gives_up || wrong "it is never given up: $(brief < said)"
[ -n "$CONTROL" ] || [ $((SECONDS - sent)) -ge 60 ] || wrong "it was given up after $((SECONDS - sent)) s"
within 75 pays || wrong "nothing commits: $(status 600)"
audit_shows "the admins give up"
verdict "the loss waited for its bundles' expiry" "a loss comes too early, or never"
