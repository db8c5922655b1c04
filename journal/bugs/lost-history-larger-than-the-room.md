# Lost history that was larger than the room was never replaced

**Found by** the test of [an earlier fix](backfill-overruns-the-reserve.md), on a simulated disk.

**How it showed.** An executor had lost the index of its history on a nearly full disk. It kept a gap for good, beside the segments that took its room.

**Cause.** A lost segment was deleted only once all its slots were stored again, and storing stopped under 128 MiB. Each waited for the other.

**Fix.** `recovery/spare.go`. Without room, the backfill fetches all missing records from the peers and checks them against its root, but stores none.
That shows that the lost segments are not the only copy. It deletes them, and fills the gaps, for which it may still borrow half of the reserve.

| rejected | why |
|---|---|
| deleting them on the peers' word | no message says what a peer holds, and an index may list what its disk has lost |
| rewriting a segment without the records that are stored again | it needs room too, and frees nothing where no record could be stored |

**A wrong guess.** At first the right to borrow ended with the lost segments, so the last records did not fit.

**Cost.** On such a disk the missing history is fetched twice. If no peer has it, the segments stay, and the gap waits for room.

**Tests.** `TestLostSegmentsThatAreLargerThanTheRoomAreReplaced`, which was expected to fail, and `TestLostSegmentsStayUntilThePeersHaveShownAllTheirRecords`.
