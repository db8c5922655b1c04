# A lookup just after a gateway's start said that too few executors answer

**Found by** `TestLookupFetchAndRoots` in `internal/gateway`, once a new network took a few slots to become ready.

**Cause.** A gateway says "not found" only from executors that have reached the slot at which it joined. An idle executor hears of
empty slots only every 3 s, and a lookup by id alone did not make it ask, so the lookup gave up first.

**Fix.** An executor that is asked about an id which it does not know asks for the newest slot, as it does when the question has an expiry.

**What lost.** Naming the slot in the question, and having the executor wait for it: more state, which a lying gateway could keep busy.

**Cost.** Lookups of unknown or old ids make an idle executor probe its sequencer, at most once for each slot that it gets.

**Test.** `TestLookupFetchAndRoots`.
