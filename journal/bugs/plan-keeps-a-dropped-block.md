# A plan keeps slots that no chain can run

**Found by** a review of eras, and a test of restores with two storage groups.

**How it showed.** A backup ended with a notarized block that the lost log had dropped, so storage had deleted its batches. The plan kept it, and its chains
waited after the recovery. And if two groups' archives ended far apart, the plan kept all slots, also those past the point where the last chain was stuck.

**Cause.** The survey went by what storage and executors lack, and they never read a block that is not final. It also knew only one earlier end, and
fell back to the whole log if that one undid work.

**Fix.** The survey gets the bodies of those blocks from the sequencers, and asks storage which of their batches it lacks. A silent node counts as having
its shards. A plan that loses slots anyway ends at the first slot at which a chain is stuck, and past which no chain has run work.

**Options that lost.** Leaving out every block that is not final would lose confirmed slots in most restores. Keeping the blocks before the bad one needs their own
notarization, which no answer has. Always going back to where all chains can run is [the earlier bug](plan-cuts-back-to-an-old-batch.md).

**Cost.** Four new messages, and two rounds of questions for each such block. Nodes of an earlier release do not answer them, so their plans are as before.

**What no plan can mend.** If one chain has lost a batch and another has run far past it, each end costs one of them. The admins choose.

**Tests.** `TestAPlanKeepsNoUnfinishedBlockWhoseBatchStorageHasDeleted` and `TestAPlanKeepsNoSlotsThatNoChainCanRun` in `internal/tools/recovery`, and
`TestANodeTellsWhichBatchesOfAnUnfinishedBlockItHasDropped` in `internal/storage`.
