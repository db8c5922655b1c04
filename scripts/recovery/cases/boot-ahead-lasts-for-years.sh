# The sequencers' machines boot with clocks that are a year ahead, and boot again with right ones five seconds later. The file "clock" is removed,
# as in scripts/mistakes, to stand for a boot. Right: the log ends up within an hour of the true time. CONTROL=1 boots with right clocks.
make_net 4 4; boot; pay 50 1 record
reboot() { stop KILL $SEQUENCERS; rm -f net/nodes/sequencer-*/data/clock; SHIFT=$1 start $SEQUENCERS; sleep 5; }
reboot $([ -n "$CONTROL" ] && echo 0 || echo 31536000); reboot 0
commits() { "$H" call payments transfer to=ana amount=1 --from ana --json --timeout 5s > said 2>&1; }
within 40 commits || die "nothing commits: $(brief < said)"
dated=$("$H" history payments --json | grep -o '"time":"[^"]*"' | cut -d'"' -f4 | sort | tail -1)
lead=$(($(date -d "${dated:?}" +%s) - $(date +%s)))
say "$(status)"
[ $lead -lt 3600 ] || wrong "calls see a time that is $((lead / 86400)) days ahead; at an hour in eight, that lasts $((8 * lead / 86400)) days"
verdict "the log has the right time" "five seconds of wrong clocks have moved the log's time for years"
