# A plan drops confirmed work that every executor could keep

**Found by** a test of the operator's tools, on real processes.

**How it showed.** A stopped network was backed up, and started again. All storage disks were lost, and the sequencers restored. The plan ended at slot 47 in place of 207, though every executor had a state of the end.

**Cause.** The plan took storage's debts as proof that no chain could come back to the end.

**Fix.** Debts alone only make it warn, and name the safe `--lose-after`. It still ends before batches whose give-up it undoes.

**What lost.** Asking executors which state they could go back to. That is exact, but needs a new message, and was not tried. So after a give-up the plan still infers that they have none.

**Cost.** If a chain does need the batches, and the admins pass over the warning, they recover a second time. That happened in 2 of 3 runs of this case, in which the executors had no late enough state.

**Test.** `TestARestoreOnlyOffersAnEndBeforeLostBatchesThatChainsMayNotNeed` in `internal/tools/recovery`.
