# A recovery dropped the only state of slots that it could have kept

**Found by** a test of restores, on real processes.

**How it showed.** A network was stopped under load and backed up. All storage was lost, and the sequencers restored. After the recovery the executors had gone back by
hundreds of slots, some to the genesis, and no batch was left to run. A second recovery then lost confirmed payments.

**Cause.** There were three.

- The executors had saved a slot that the backup had only as notarized. An era's record cannot tell whether the lost log finalized that block or another, so they dropped the state.
- The plan ended before that block, since its batch was lost, though no chain needed that batch.
- Executors that are stopped under load save different slots. The plan ended where a quorum was stuck, and so took the state of the one that was a slot further. With two chains it could take a whole chain's.

**Fix.** A checkpoint names its block, and an executor keeps it if an era's record names the same. The plan [asks for the saved states](plan-guesses-at-saved-states.md). It keeps a notarized block whose state
a quorum has. It only offers an end that would take a state from an executor which may lack a batch to come back there. That includes any chain of which no quorum answers.

**Options that lost.** Trusting every notarized block would keep the state of a block that the era does not have. A checkpoint's time is no proof, since two blocks can have one time.
The note of what was answered names a block already, but only the newest, which is of no use once the lost log has gone on.

**Cost.** A checkpoint's label has version 5, with 32 bytes for the block, and each delivered slot one more hash of its header. A state from a snapshot or an earlier release names no block, and is put aside as before.
More plans keep lost batches, which must then be given up.

**A failure by chance.** The case once failed because the last slot had reached only one executor. The plan then rightly suggests no end, and the case had never chosen one. It now takes the later end, as the manual says.
`one-executor-has-the-last-slots` stages that split on purpose.

**Tests.** `TestAStateOfANotarizedBlockIsKeptOnlyIfTheEraHasThatBlock` in `internal/executor`, `TestAPlanKeepsAnUnfinishedBlockWhoseStateTheChainHasSaved` and `TestAPlanDropsNoStateThatCannotBeMadeAgain`
in `internal/tools/recovery`, and the case `only-executors-have-the-last-slots` of `scripts/recovery`.
