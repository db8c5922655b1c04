# A sound archive was reported as damaged

**Found by** tests of storage, and of the record of requests.

**How it showed.** Every storage node that had rewritten a segment before its first move raised `DataDamaged`, again in
each round of the patrol.

**Cause.** A dropped segment got an entry only if the catalog already had one, and the patrol took a missing entry for a
loss.

**Fix.** A log with an archive lists every drop. A segment with no entry raises no alarm: the owner is told of it once
in a run, and only the owner knows whether it has records there.

**What lost.** Listing all earlier numbers as dropped at the first move would turn a lost catalog into forgotten data.

**Cost.** A folder that has such holes makes one pass over its index at each start.

**Test.** `TestADroppedSegmentRaisesNoAlarm`.
