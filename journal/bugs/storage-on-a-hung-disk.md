# A storage node on a hung disk, or with no inodes, was ready

**Found by** tests of disks and of the platform.

**How it showed.** With two such nodes of four nothing committed, while both were ready and `status` said healthy.

**Cause.** Readiness asked only whether bytes were free. Such a node still follows the log, so being current does not show it. The index waited for room without telling the node.

**Fix.** A write that is out for 5 s, or a change of the index that is out for 10 s, makes the node unready and uncounted, sets `harborline_storage_disk_hung`,
and is logged. An index that waits for room makes the disk count as full, which also covers a quota.

**What lost.** Stopping the node: it recovers by itself when the disk does.

**Cost.** None. An idle node notices a hung disk only at its next write.

**Tests.** `TestANodeWhoseDiskHangsIsNeitherReadyNorCounted` and `TestAnIndexThatWaitsForRoomMakesTheDiskFull` in `internal/storage`, and
`TestAStoreSaysThatItWaitsForRoom` in `internal/base/kv/pebblekv`.
