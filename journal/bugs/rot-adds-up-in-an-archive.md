# Rot in an archive can add up unnoticed

**Found by** a review of the known issues.

**How it showed.** The default budget read one segment a day, so a round of a large archive never ended. Rotten shards counted as held, and could
add up until one lost disk lost a batch.

**Cause.** The budget was fixed, while the archive grows.

**Fix.** Without a `scrub` setting, storage nodes and sequencers also read every file once in 90 days. The turn follows from the clock, so restarts
do not set it back.

Rot in several files still waited for the turn of each. Now the first that is found has all others read, one a minute, which costs one more read of the archive.

An audit asked only the third of the nodes that a batch needs, so it left most rot unread. Its `Fetch` now has `every_shard`, with which the gateway asks all nodes, and waits for those that are not suspect.

**Options that lost.** One segment a minute, as in earlier releases, costs an idle node 92 GB a day, and has no bound either.

**Cost.** A 90th of the archive is read each day: about $30 a month for each TB, at $0.09 a GB (by arithmetic). An audit reads three times as much in a group of 12.

**Left open.** Until its turn, rot still counts as held. Nothing but a read can show it (`TestRotInAnArchiveDoesNotCountAsHeldForAnHour`). An audit does not report the nodes that gave no shard.

**Test.** `TestTheScrubKeepsPaceWithALargeArchive` and `TestTheFirstRotThatIsFoundHasAllOtherFilesRead` in `internal/disklog`; `TestReadingEveryBatchAsAnAuditDoesMendsAllRotInAnArchive`; `TestAnAuditAsksEveryStorageNodeAndWaitsForADeadOneOnlyOnce`.
