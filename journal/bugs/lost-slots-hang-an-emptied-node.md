# An emptied storage node waited for a lost slot

**Found by** a test of storage, on running processes.

**How it showed.** With `lost_slots` and an archive, the node rebuilt nothing and never got ready.

**Cause.** A page counts once the sequencers have shown its marked slot, and the backfill waited for that.

**Fix.** A page whose mark is in a lost slot is passed over, and its segments are scanned.

**Options that lost.** A limit on the wait would have each outage of the sequencers cause a scan of the archive.

**Cost.** That scan (not measured).

**Test.** `TestAnEmptiedNodeWaitsForNoMarkInALostSlot`.
