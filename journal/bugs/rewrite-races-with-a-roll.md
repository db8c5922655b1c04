# A rewrite deleted batches that a storage node had just signed for

**Found by** a test of storage, with one slow `fstat` while the last segment filled.

**How it showed.** The node deleted the segment, then entered its batches in the index, and counted as holding them.

**Cause.** A round may choose the last segment for a rewrite, and told that case by looking at the log's end a second time. If the writer had
rolled in between, the segment passed for a settled one, and only what the index had was copied.

**Fix.** A rewrite starts only for a segment that lies wholly before the durable checkpoint, however it was chosen. A folder that was
harmed finds the segment missing at its next start, and rebuilds those batches.

**What lost.** Having the round say whether it chose the last segment: it closes this race alone.

**Cost.** None.

**Test.** `TestASegmentThatIsNotSettledIsNeverRewritten` in `internal/storage`.
