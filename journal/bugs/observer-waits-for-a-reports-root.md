# An observer refused the present for want of a root that said nothing new

**Found by** a review of tests that had been loosened.

**How it showed.** If a chain's executors died just after its last call, its observer refused present reads and history, though it had their signatures for that call.

**Cause.** It waited for a signed root of every slot that had anything for the chain. The chain's own report follows each call by some slots.

**Fix.** It waits only for slots in which the program had a say: those with a batch, a run, an open call, an upgrade or a migration. Any other slot follows from the signed state
and the log, and changes no entry.

**Rejected.** Answering at the last signed slot in every case. A call whose root the observer lacks may be final for its sender, so the answer would be stale without bound. It still
refuses then, and after a restart without executors.

**Cost.** None.

**Tests.** `TestAnObserverNeedsSignaturesOnlyForWhatItsProgramDid`. `TestAnObserverServesItsChainThroughRestartsAndAMigration` again asks after the executors have died.
