# All storage nodes and executors lose their disks, and are restored from a backup without archives. The sequencers are whole, and the log runs on with
# reports of batches that are gone. Right: a recovery goes back to what the chain can run. CONTROL=1 restores only the executors.
LIFETIME=60
make_net 4 4; boot; pay 50 2 record
back_up; pay 50 2 lost
gone="$EXECUTORS $([ -n "$CONTROL" ] || echo $STORAGE)"; stop KILL $gone; restore $gone; start $gone
if [ -z "$CONTROL" ]; then
	"$H" recover > plan 2>&1 || wrong "$(cat plan)"
	recover $(grep -om1 -- '--lose-after [0-9]*' plan)
fi
within 100 pays || wrong "nothing commits: $(status)"
[ $FAILS != 0 ] || { payer check record && "$H" audit; } || wrong "the record does not hold"
verdict "the chain went on from its backup" "a log that outlives its batches stops the chain for good"
