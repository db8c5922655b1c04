# Going back after lost slots deleted a chain's only state

**Found by** a test of restores, on real processes.

**How it showed.** Old slots had been given up. A later recovery kept none of the executors' checkpoints, so all three emptied their stores, and no replay was possible.

**Cause.** There were four. The insurer shelved a state after lost batches, but not after lost slots. A restart could replace that file with a later state.
Going back kept nothing. And one failed read, or a failed write to the shelf, was taken for damage, after which the store was cleared.

**Fix.** The insurer heeds `lost_slots`, and no file on the shelf is ever replaced. One function, `retire`, shelves a state before an era or a redo does away with it.
A store that cannot be read is renamed. `PlanRedo` no longer takes a lost slot's number to show that a store has passed a change.

**Options that lost.** Shelving only when a loss is known misses batches that were lost in the same disaster. Hard links cost no room at first, but `chain checkpoint --file` cannot name them.

**Cost.** Going back writes one copy of the state, and stops with an error if that has no room. The plan still does not say how far back each chain can go.

**Tests.** `TestAChainWithLostSlotsGoesBackWithoutThem` and `TestAStateOfLostSlotsIsKeptAndTakenOnlyByAForfeit`.
