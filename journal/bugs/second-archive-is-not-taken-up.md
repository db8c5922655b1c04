# An archive that has replaced a lost one is never taken up

**Found by** a test of storage, on real processes.

**How it showed.** An emptied node fetched all 1,218 batches from its peers, though its archive had them.

**Cause.** The search for the highest segment ended at the first empty list of 1,000 numbers. A refilled archive begins at a later one.

**Fix.** It first lists ranges that grow tenfold until one has a file, and searches on from there. Sequencers share that code.

**An option that lost.** One list of the whole folder takes longer than a start waits, if the archive is large.

**Cost.** Five more lists when a node with an empty disk finds an empty archive.

**Test.** `TestAnEmptyLogTakesUpAnArchiveThatLacksTheFirstSegments` in `internal/core/disklog`.
