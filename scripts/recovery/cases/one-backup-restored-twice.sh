# The whole network is restored without its archives, runs on, and is lost again with every copy of its registry. The same backup is then restored with
# the archives, which hold the files of both logs. Right: it goes on from the second log, and the first one's lost payments stay lost.
# CONTROL=1 only restarts the network the second time.
LIFETIME=60
make_net 4 4; for n in $SEQUENCERS $STORAGE; do give_archive archive/$n $n; done; boot; pay 50 1 record
back_up; pay 50 10 lost
stop KILL $NODES; NO_ARCHIVE=1 restore $NODES; start $NODES; recover
within 100 pays || die "the restored network does not commit: $(status)"
pay 50 2 second; cat second >> record; touch paid; paid=$(slot)
later() { [ "$(find archive/$1 -name '*.log' -newer paid | wc -l)" -ge 3 ]; }
archived() { local n; MEMO=1000 pay 50 2 filler; for n in $SEQUENCERS; do later $n || return; done; packed "$paid"; }
within 240 archived || die "the payments were not archived"
stop KILL $NODES
if [ -n "$CONTROL" ]; then start $NODES; else rm -r net; "$H" restore --real backup net > restored || die "the restore"; start $NODES; recover; fi
within 100 pays || wrong "nothing commits: $(status)"
awk '{ print $1, $2, "lost", 0, 0 }' lost >> record
[ $FAILS != 0 ] || { payer check record && "$H" audit; } || wrong "the record does not hold"
verdict "the second log went on" "a second restore has mixed two logs, or lost what was archived"
