# All sequencers lose their disks. Their archives have the slots of 200 payments that came after the backup, and storage and executors are whole.
# The operator restores the network's backup, and recovers. Right: those payments survive. CONTROL=1 leaves one sequencer its disk, and restores nothing.
LIFETIME=60
make_net 4 4; for n in $SEQUENCERS; do give_archive archive/$n $n; done; boot; pay 50 1 first
back_up; pay 50 4 record
files() { find archive/sequencer-0 -name '*.log' | wc -l; }
wanted=$(($(files) + 3)); archived() { pay 50 2 filler; [ "$(files)" -ge $wanted ]; }
within 90 archived || die "the slots were not archived"
stop KILL $NODES
if [ -n "$CONTROL" ]; then empty sequencer-{0,1,2}; start $NODES; else
	empty $SEQUENCERS; "$H" restore --real backup net > restored || die "the restore"; start $NODES; recover
fi
ready 120 $NODES || wrong "not ready: $(unready $NODES)"
payer check record > said || wrong "$(head -1 said | brief)"
within 20 pays || wrong "nothing commits: $(status)"
verdict "the payments survive" "the restore has lost payments whose slots and shards had survived"
