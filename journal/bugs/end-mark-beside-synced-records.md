# Sealing a segment of 0.1.0 wrote into a block with synced records

**Found by** reading the code.

**How it showed.** It did not show. A power cut in that one write could have ruined records that were saved.

**Cause.** Segments of version 1 have no padding, and the end mark went right behind the last record.

**Fix.** There the mark goes at the next block's start. Its second word says where the records end, and a reader looks
for it where it meets damage.

**What lost.** Leaving the segment unsealed would make it end in damage.

**Cost.** None.

**Test.** `TestSealingAVersion1SegmentWritesNoBlockThatHasRecords`.
