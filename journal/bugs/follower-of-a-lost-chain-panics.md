# A follower panicked when a recovery lost its chain

**Found by** a test of restores, on real processes.

**How it showed.** A Go client ended with an index out of range.

**Cause.** The new check for outcomes that a chain has taken back asked the registry about a chain that it no longer had.

**Fix.** `Redos` is empty for such a chain, for every caller.

**Cost.** None.

**Test.** `TestAChainThatARecoveryHasLostHasTakenNothingBack`.
