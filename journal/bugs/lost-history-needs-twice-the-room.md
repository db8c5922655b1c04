# Getting lost history again needed twice its room

**Found by** a test of the disk fixes, which zeroed the manifest of an executor's history on a nearly full disk.

**How it showed.** The executor filled its disk to the reserve and kept a gap for good. The fault came with keeping lost
segments for a salvage, and was never released.

**Cause.** Lost segments were deleted only once there was no gap, and no gap was filled on a disk that was down to its
reserve. Each waited for the other.

**Fix.** On such a disk the executor reads its lost segments, and deletes each one whose slots it has all got again. One
that it cannot read whole stays. A segment is up to 64 MiB, and must be replaced before it can go, so while lost segments
are on the disk the filling may borrow half of the 256 MiB reserve.

**What lost.** Deleting lost segments when room runs out would destroy what may be the only copy. Indexing them where they
lie would need no room, but the index could then not tell an old entry from a new one, and they may be of another history.

**Cost.** On a full disk each lost segment is read once more, and checkpoints may have only 128 MiB. A segment counts as
replaced only when every slot from its lowest to its highest is. So more than 128 MiB of segments that mix new slots with
backfilled ones, or that are damaged, need [another way](lost-history-larger-than-the-room.md).

**Tests.** `TestLostSegmentsGoAsTheirRecordsComeAgain`, `TestLostSegmentsAreReplacedOnADiskThatIsDownToItsReserve`.
