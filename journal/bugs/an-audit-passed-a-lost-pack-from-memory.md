# An audit passed a lost pack from memory

**Found by** a test of storage, which asked of packs what [an earlier bug](audit-passes-from-memory.md) had asked of archived shards.

**Symptom.** Every stripe of one pack was deleted between two audits, and the second still got its sections.

**Cause.** A node keeps up to 32 MiB of decoded frames. It dropped them only once nothing had been loaded for 4 s, so any steady reader kept them all, and an audit is one.

**Fix.** Each frame goes 4 s after it was loaded.

**Cost.** A reader that stays with one pack has its index and its frame read again every 4 s.

**Test.** `TestAnAuditSoonPassesNoBatchWhoseStripesAreAllLost`. Its first form had no other reads, and so met only the 4 s.
