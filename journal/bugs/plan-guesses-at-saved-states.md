# A plan guessed which states the executors had saved

**Found by** a test of the operator's tools, on real processes.

**How it showed.** Chains had run past the sequencers' backup, and its last batches were lost. After a give-up, the plan ended before all of those, though the chains had later states.
Without one it kept them, and chains that had no such state waited until a second recovery.

**Cause.** Only an executor's disk shows how far it can go back, and [no message asked for that](plan-drops-work-that-chains-could-keep.md).

**Fix.** `AskSavedState` names an end, and an executor answers with the state that it would go on from. The plan goes back until no chain needs a lost batch after its best state.
It only offers that end if an executor of the chain is silent, if it is over a lifetime back, or if another chain could keep much more. The ends that were guessed are now only offers.
A save deletes older checkpoints, so an executor with unsaved slots has the survey wait.

**Options that lost.** A list of states in `LogState` would have every look read the disk. Answering before a pending save could promise a state that is gone by the time of the era.

**Cost.** Two messages. If batches are lost, a survey can wait 20 s more, and asks each affected executor once for each end. A chain counts as needing a lost batch if it has any batch in that slot.
A chain whose executors all lie can have the plan propose an end before lost batches, within those bounds.

**Tests.** `TestAPlanEndsWhereTheSavedStatesLetEveryChainComeBack` and `TestARestoreThatLosesAGiveUpEndsBeforeTheBatchesThatNoChainCouldRunAgain` in `internal/tools/recovery`,
`TestAnExecutorGoesOnFromTheStateThatItHasNamed` in `internal/executor`, and `TestEachSeatIsAskedForItsOwnSavedState` in `internal/process/cohost`.
