# Rot in an archive can add up unnoticed

**Found by** a review of the known issues.

**How it showed.** The default budget read one segment a day, so a round of a large archive never ended. Rotten shards counted as held, and could
add up until one lost disk lost a batch.

**Cause.** The budget was fixed, while the archive grows.

**Fix.** Without a `scrub` setting, storage nodes and sequencers also read every file once in 90 days. The turn follows from the clock, so restarts
do not set it back.

**Options that lost.** One segment a minute, as in earlier releases, costs an idle node 92 GB a day, and has no bound either.

**Cost.** A 90th of the archive is read each day: about $30 a month for each TB, at $0.09 a GB (by arithmetic).

**Left open.** Until its turn, rot still counts as held, and an audit does not read every shard. `TestReadingEveryBatchAsAnAuditDoesMendsAllRotInAnArchive` shows that.

**Test.** `TestTheScrubKeepsPaceWithALargeArchive` in `internal/disklog`.
