# A group of four storage nodes grows to twelve once its first shards have gone. Then those four and one more are lost.
# Right: status says when the past has reached the new nodes, and every payment can then be read. CONTROL=1 loses none.
make_net 4 4; new_archive $STORAGE; boot
MEMO=4000 pay 50 2 record; release_shards
added() { "$H" member add storage "$new" --key ana > said 2>&1 || "$H" member list 2> /dev/null | grep -q "${new#*@}"; }
for i in {4..11}; do
	# A node without an archive takes the past only while a fifth of its disk is free, which the machine's need not be.
	[ $((i % 2)) = 1 ] || { mkdir net/nodes/new-$i && mount -t tmpfs -o size=4g,mode=700 disk net/nodes/new-$i; } || die "mounting a disk"
	new=$(successor new-$i $((12500 + 2 * i)))
	[ $((i % 2)) = 0 ] || new_archive new-$i
	within 90 added || die "adding storage:$i: $(brief 400 < said)"
	start new-$i; ready 120 new-$i || die "new-$i is not ready"
done
spread() { "$H" status > said 2>&1 && ! grep -q 'before the growth' said; }
within 120 spread || wrong "the past stays on the first nodes: $(brief 600 < said)"
[ -n "$CONTROL" ] || stop KILL $STORAGE new-4
stop KILL $GATEWAYS; start $GATEWAYS # which forget what they have sealed
within 60 "$H" audit > said 2>&1 || wrong "the audit fails: $(brief 400 < said)"
payer check record > said || wrong "$(brief 300 < said)"
verdict "a grown group's past bears five lost nodes" "a grown group's past was lost with its first nodes"
