# Giving up a batch can void an outcome that was told

**Found by** a test of restores, as a lead.

**How it showed.** In simulated time, an executor answered for slot 111, lost power, and then said that it had run no slot. Beside one peer that lagged, `loss give-up` would have
emptied a batch whose outcomes a quorum had signed.

**Cause.** The search asked a gateway for the executors' present heads. A crash lowers those, and a gateway may lie.

**Fix.** It asks each executor at its own port, and an executor counts what its journal of answers has.

**An option that lost.** Taking one executor's word that the batch has run would let a liar keep its chain stopped.

**Cost.** `loss` must reach the executors' ports too.

**Test.** `TestAnExecutorTellsOfWorkThatItAnsweredForThoughACrashTookItsState` in `internal/executor`.
