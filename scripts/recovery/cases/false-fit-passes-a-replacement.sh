# One storage node of four has lost its shards and does not know it, so it says "fit" as a liar would. Two others are down for a while, with whole disks.
# The admins replace those two. Right: the gateway refuses the change that would leave too few shards, or all payments can still be fetched.
# CONTROL=1 leaves that node its shards.
make_net 4 4; boot; pay 50 1 record; sleep 15
stop TERM storage-2 storage-3
[ -n "$CONTROL" ] || for file in "$(data storage-0)"/shards/*.log; do dd if=/dev/urandom of="$file" bs=4096 count=64 conv=notrunc status=none; done
for i in 2 3; do
	if "$H" member replace storage:$i "$(successor new-$i $((12500 + 2 * i)))" --key ana > said 2>&1; then next[i]=new-$i; else next[i]=storage-$i; fi
	say "storage:$i: $(brief < said)"
done
start "${next[@]}"; ready 30 "${next[@]}"
head -5 record > some; WAIT=5s payer check some > said || wrong "$(brief 300 < said)"
verdict "no data was lost" "the guard passed a change that made saved payments unreadable"
