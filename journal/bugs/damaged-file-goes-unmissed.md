# An archived file with one bad record could go without being missed

**Found by** reading the patrol, for the lead that a mended archive goes on being reported.

**How it showed.** A segment with one rotten record was archived, and its file was then deleted. Neither the census nor the probes told the node, so its other records
counted as held until the whole read of each minute came to it.

**Cause.** The patrol kept one mark for "damage was reported", and passed over such segments as if all of each had been.

**Fix.** The mark says whether all of the segment was reported. The alarm is still raised once for each.

**Cost.** None.

**Test.** `TestTheLossOfAFileThatHadOneBadRecordIsReported`.
