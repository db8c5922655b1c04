# `recover` suggested an end before slots that a pack had

A pack without a certificate may have batches of which no shard is left. Three parts of `recover` did not allow for that, and called an earlier end free.

**Found by** reading `recover` beside the packs. The third was a lead from a test of the ways back from a disaster. None was seen on processes.

| how it showed | cause | fix | test |
|---|---|---|---|
| One to three silent nodes had the stripes that would complete a pack | Only their shards were counted | They count as having a stripe too (`pack.Shelves`) | `TestAPlanKeepsBatchesOfAPackThatSilentStorageNodesMayComplete` |
| The restored log ended with blocks that were not final, and that the lost log had packed | Storage was only asked for its shards of those. It looked for no pack past the slots that it knew | The question makes a node look for the slot's pack, and `recover` has the batch read from it | `TestAPlanKeepsAnUnfinishedBlockWhoseBatchAPackHas`, `TestARecoveryCanReadAPackOfSlotsPastTheRestoredLog` |
| Slow archives kept every node from repairing a batch for a second | A second without progress passed for a loss | The survey is unsettled while a node reads the gap's first batch from a pack, or has yet to find out | `TestAPlanCutsNoSlotsThatStorageIsStillReadingFromAPack` |

**Options that lost.** Counting stripes, without a read, needs less. But the pack may be of a log that had another block in that slot, or be rotten, and the plan would then keep a batch that nobody has.
A longer wait for progress would only have moved the third fault to slower archives.

**Cost.** While enough stripes are listed and their archives give no answer, `recover` suggests no early end. It says to run it again.
