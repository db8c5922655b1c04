# After a recovery, a give-up emptied a confirmed batch of a kept slot

**Found by** a test of the fixes to restores, on real processes.

**How it showed.** A recovery kept all up to slot 2,255. The executors went back to 2,068, 2,252 and 2,254. `loss give-up` then said that the chain had not run the lost batch of 2,254, emptied it,
and so voided the one state that had it.

**Cause.** An executor notes only the newest slot that it has answered for, and erases that note if the slot is lost. It then told only of what its state had.

**Fix.** It also counts its history, which going back cuts at the kept slot.

**Options that lost.** Lowering the note would need the digest of the kept slot, which nobody has.

**Cost.** Such a chain now stands until its owner names that state, as `loss show` advises. Slots that reached no checkpoint before the era are not in the history either, so the plan waits for the executors to save.

**Test.** `TestAnExecutorThatGoesBackStillTellsOfTheKeptSlotsThatItHadRun` in `internal/executor`.
