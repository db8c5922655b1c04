# A plain restore made storage report a damaged segment

**Found by** a test of restores, on real processes.

**How it showed.** Restored storage nodes logged "an archived segment is damaged or missing", though nothing was lost.

**Cause.** A running node's backup has a last segment without an end mark. The node later rewrote that segment, so the archive had its successors and no longer copy of it. A segment with a successor and no mark ends in damage.

**Fix.** A storage node's restore ends that segment where it is. Whatever followed is in the later ones, or else its new index owes it. Sequencers drop no segments, so for them that alarm is true.

**Cost.** None.

**Test.** `TestARestoreRaisesNoAlarmForALastSegmentThatWasRewrittenAfterTheBackup` in `internal/storage`.
