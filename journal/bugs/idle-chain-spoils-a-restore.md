# One idle chain makes a plan keep slots without batches

**Found by** a test of the fixes to restores, on real processes.

**How it showed.** After a restore from backups and archives, the plan kept all 768 slots, though the batches after slot 219 were gone. The busy chains stayed stopped.

**Cause.** The [check for surviving states](plan-cuts-back-to-an-old-batch.md) went by how far each executor had run. An idle chain runs through all slots, since it needs no batch.

**Fix.** Once the survey has a cut, it asks the executors for their last slot with work. `AskLogState` with a slot says so, which executors had ignored, so no encoding changes.
An executor of an earlier release, or one that misses this question, still counts by how far it has run.

**An option that lost.** Counting only saved states would offer to undo nearly the whole log if all executors start empty.

**Cost.** One more round of questions in such a survey, and a second answer that a shared executor keeps for each chain.

**Tests.** `TestAnIdleChainKeepsNoSlotsThatTheOthersCannotRun` in `internal/tools/recovery`, and `TestAnExecutorTellsItsLastSlotWithWorkFromEmptyOnes` in `internal/executor`.
