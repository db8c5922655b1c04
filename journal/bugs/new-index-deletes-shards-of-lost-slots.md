# A new index deleted the shards of lost slots

**Found by** a test of storage, on running processes.

**How it showed.** After the slots had turned up again, all nodes were ready, and the payments of those slots could not be read.

**Cause.** Lost slots were cut out of the gaps, so their records passed for never ordered. Compaction deleted them and left their entries, which were claimed later.

**Fix.** Lost slots stay gaps, for which readiness does not wait. Compaction leaves a segment that has an unclaimed record which a gap could have ordered, and any damaged segment while slots are given up. An entry whose segment is gone is never claimed. An older index gets its gaps back at the first start.

**Options that lost.** Stopping all compaction while such a gap exists would let batches that are never ordered fill the disk.

**Cost.** Such segments keep their waste while `lost_slots` is set (not measured).

**Test.** `TestANewIndexKeepsTheShardsOfLostSlots`.
