# A restore from before a give-up keeps slots that no chain can run

**Found by** a test of the operator's tools, on real processes.

**How it showed.** The batches of the slots 35 to 403 were given up. The sequencers were then restored from a backup of slot 228. The plan kept all of those without a warning. The executors went back, needed the lost batches, and stopped.

**Cause.** A plan looked only for chains that waited already, and for batches that storage owed. Both begin only in the new era.

**Fix.** If executors are past the end, the plan also looks at the give-ups that it loses, and at storage's debts. It ends before the lost batches that lead up to the end with no pause over a deadline, if some were given up and that costs at most a submission's lifetime. It names the slot before any older ones, and warns.

**What lost.** Always ending before all of them: one rotten batch of last year would cost a year's work, which cannot be undone. Keeping too much can.

**Cost.** None. If the chains turn out to need older batches too, the admins recover a second time.

**Test.** `TestARestoreThatLosesAGiveUpEndsBeforeTheBatchesThatNoChainCouldRunAgain` in `internal/tools/recovery`.
