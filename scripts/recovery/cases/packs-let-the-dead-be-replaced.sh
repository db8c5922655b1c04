# Three storage machines of twelve are gone for good, and a pack needs seven of the other nine.
# Right: the admins can replace all three, and nothing is lost. CONTROL=1 loses them before the first pack.
make_net 4 12; new_archive $STORAGE; boot
MEMO=4000 pay 50 2 record; [ -n "$CONTROL" ] || release_shards
stop KILL storage-{0..2}
replaced() { "$H" member replace "storage:$i" "$new" --key ana > said 2>&1 || "$H" member list 2> /dev/null | grep -q "${new#*@}"; }
for i in 0 1 2; do
	new=$(successor new-$i $((12500 + 2 * i)))
	within 90 replaced || { wrong "storage:$i: $(brief 400 < said)"; break; }
	start new-$i; ready 120 new-$i || wrong "new-$i is not ready"
done
payer check record > said || wrong "$(brief 300 < said)"
verdict "three dead nodes were replaced" "three dead nodes cannot be replaced"
