# Shards reached the archive out of order again

**Found by** a review of the tests that had been deleted with the first packs.

**How it showed.** While packs were behind, as after the upgrade from 0.5.0, an old batch stayed on the disk and later ones were archived. A restore from archives ends before the first batch that they lack.

**Cause.** Compaction and repair put old batches at the log's end, and segments left by their numbers. That had been fixed once. The fix, `storage/turns.go`, was deleted with its five tests, in the belief that packs had replaced archived shards.
They do so only while they keep up.

**Fix.** Segments leave in the order of their oldest slots again. Those with slots that no pack will have go at once.

**Tests.** `TestAnOldBatchAtTheLogsEndIsArchivedBeforeLaterOnes` and `TestWhatTheArchiveHasLostGoesBackThereThoughTheNetworkIsIdle`. The review's own test, with a tight disk under version 6, passes too.

**Cost.** A flush of the index reads the usage of each segment on the disk.
