# A sweep took a rewritten segment for a lost one

**Found by** a reading of the storage node's sweep.

**How it showed.** In a test, a segment that was compacted after the sweep had made its list was reported as missing. That raises an alarm, and makes the node unready for a moment.

**Cause.** The sweep read from the locations of its list, however old that was.

**Fix.** A record that is not found counts only if the index still points there. The index is durable before a rewritten segment goes.

**Cost.** One read of the index for each segment.

**Tests.** `TestASweepTakesNoRewrittenSegmentForLost` in `internal/storage`.
