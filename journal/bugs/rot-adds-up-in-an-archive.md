# Rot in an archive can add up unnoticed

**Found by** a review of the known issues.

**How it showed.** The default budget read one segment a day, so a round of a large archive never ended. Rotten shards counted as held, and could
add up until one lost disk lost a batch.

**Cause.** The budget was fixed, while the archive grows.

**First fix.** Storage nodes and sequencers also read every file once in 90 days, at a turn that followed from the clock, and all files once more after rot. With the budget's reader that made three, each with its own cursor.
The bound did not hold. An outage skipped the turns that fell in it: in an earlier study, rot that was found on day 57 was found on day 126 after two days down. Setting `scrub` turned the bound off, also always for the
index's pages. A restart ended the quick round.

**Fix.** One durable cursor always reads the next file (`internal/core/disklog/round.go`). It does so when the file's turn in a round of 84 days has come, when the budget affords it, and once a minute after rot. It notes where it was on each day,
which gives the age of the oldest read. The round is shorter than the promise, so that an outage of five days breaks nothing.

An audit asked only the third of the nodes that a batch needs, so it left most rot unread. Its `Fetch` now has `every_shard`, with which the gateway asks all nodes, and waits for those that are not suspect.

**Options that lost.** One segment a minute, as in earlier releases, costs an idle node 92 GB a day, and has no bound either. A fixed pause of a round divided by the number of files falls behind a growing archive, so turns are
shares of the round. Turns alone were my wrong guess: after an outage of 400 days the cursor ended its round at once, and then took 84 days over the files before it. A file that has waited for longer than a round is now due too.

**Cost.** An 84th of the archive is read each day: about $32 a month for each TB, at $0.09 a GB (by arithmetic). An audit reads three times as much in a group of 12.

**Limit.** Until its turn, rot still counts as held. Nothing but a read can show it (`TestRotCountsAsHeldUntilItsFileIsRead`). An audit does not report the nodes that gave no shard.

**Test.** `round_test.go`, `TestTheScrubKeepsPaceWithALargeArchive` and `TestTheFirstRotThatIsFoundHasAllOtherFilesRead` in `internal/core/disklog`; `TestReadingEveryBatchAsAnAuditDoesMendsAllRotInAnArchive`; `TestAnAuditAsksEveryStorageNodeAndWaitsForADeadOneOnlyOnce`.
