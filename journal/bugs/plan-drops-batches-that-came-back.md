# A plan undid confirmed work whose given-up batches had come back

**Found by** a test of the fixes to restores, on real processes.

**How it showed.** Batches were given up. Sequencers and storage were then restored from a backup that had them. The plan still ended before them.

**Cause.** It took every give-up that it undoes for a loss. Storage could not have told it otherwise, since a node lists no debt that was given up.

**Fix.** `AskLacked` also lists those, and a plan ends early only for what storage says it lacks. The survey also waits for a chain that is still moving through given-up batches, which passed for stuck.

**Options that lost.** A node that has not read the give-up's slot may be from before the loss, or from after it. So its position tells nothing.

**Cost.** One message. An index with [no entry for such a debt](undone-give-up-stops-a-chain.md) counts as having the batch, so the plan then only offers the earlier end.

**Tests.** `TestARestoreThatLosesAGiveUpEndsBeforeTheBatchesThatNoChainCouldRunAgain` and `TestAChainThatIsRunningGivenUpBatchesAgainIsNotStuck` in `internal/tools/recovery`,
and `TestANodeTellsARecoveryWhichGivenUpBatchesItLacks` in `internal/storage`.
