# An observer of a chain with one executor lacked old history

**Found by** a test of observers. Past lost slots it never got the outcomes from before its snapshot, and otherwise only by replaying the log.

**Cause.** The search for history counted an executor's peers as the committee less one. An observer has no seat, so it took a lone executor for itself, and asked nobody.

**Fix.** It counts the seats other than its own (`peers` in `backfill.go`). Each record is still checked against the root after it. Nothing changes for executors.

**Test.** `TestAnObserverOfAChainWithOneExecutorGetsHistoryPastLostSlots`, which was expected to fail.
