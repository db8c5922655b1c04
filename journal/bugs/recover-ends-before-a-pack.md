# `recover` suggested an end before slots that a pack had

A pack without a certificate may have batches of which no shard is left. Three parts of `recover` did not allow for that, and called an earlier end free.

**Found by** reading `recover` beside the packs. Only the third was seen on processes, by a test of restores whose buckets refused 60% of the reads: the suggested end undid 1,500 payments that twelve stripes held (that test's figure).

| how it showed | cause | fix | test |
|---|---|---|---|
| One to three silent nodes had the stripes that would complete a pack | Only their shards were counted | They count as having a stripe too (`pack.Shelves`) | `TestAPlanKeepsBatchesOfAPackThatSilentStorageNodesMayComplete` |
| The restored log ended with blocks that were not final, and that the lost log had packed | Storage was only asked for its shards of those. It looked for no pack past the slots that it knew | The question makes a node look for the slot's pack, and `recover` has the batch read from it | `TestAPlanKeepsAnUnfinishedBlockWhoseBatchAPackHas`, `TestARecoveryCanReadAPackOfSlotsPastTheRestoredLog` |
| Slow or failing archives kept every node from repairing a batch for a second | A second without progress passed for a loss | The survey is unsettled while a node reads the gap's first batch from a pack, lacks a running node's answer for that, or while enough nodes for a pack cannot list their stripes | `TestAPlanCutsNoSlotsThatStorageIsStillReadingFromAPack`, `TestAPlanCutsNoSlotsThatArchivesWhichFailMayHave` |

**Options that lost.** Counting stripes, without a read, needs less. But the pack may be of a log that had another block in that slot, or be rotten, and the plan would then keep a batch that nobody has.
A longer wait for progress would only have moved the third fault to slower archives.

**Wrong guess.** My first fix asked only the nodes that had named a stripe. A node whose archive refuses lists names nothing.

**Cost.** While archives that may complete a pack give no answer, `recover` suggests no early end, and says to run it again. Admins who sign all the same keep every slot, and may have to give up the last batches afterwards.
