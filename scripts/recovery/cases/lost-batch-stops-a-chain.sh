# A payment is saved while its chain's executors are frozen. They crash, and 9 of the 12 storage nodes lose their disks, which is past
# the bound. Right: the chain can go on, if need be without that batch. The manual has no step for that, so this only restarts all.
# CONTROL=1 loses 5 disks.
make_net 4 12; boot; pay 50 1 record; sleep 12
stop TERM $EXECUTORS; start $EXECUTORS; ready 30 $EXECUTORS || die "executors"
signal STOP $EXECUTORS; WAIT=2s payer send 1 1 > open 2> /dev/null
[ "$(cut -d' ' -f4 open)" != 0 ] || die "the payment was not saved"
stop KILL $NODES; empty $(seq -f storage-%g 0 $([ -n "$CONTROL" ] && echo 4 || echo 8)); start $NODES
within 75 pays || wrong "nothing commits: $(status 600)"
verdict "the chain went on" "one lost batch stops its chain for good"
