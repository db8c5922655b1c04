# Executors that differed from each other stopped without saving what was told

**Found by** CI, where the set-up of `map-order-ends-a-chain` once found no executor running.

**How it showed.** One executor was outvoted on a call that is not deterministic. The other two differed on a later call, and both stopped too. Only their memory had the results that clients were told in the last 12 s.

**Cause.** An executor stops once a quorum differs from it. It went on counting the first one's root, which a quorum had long outvoted. And that stop saved nothing, though the manual's way back needs such a state.

**Fix.** A root no longer counts once a quorum has this executor's for that slot. An outvoted executor stops as on SIGTERM, with a checkpoint. The case itself now waits until each executor has seen the last report, and takes the last to stop if none runs. It also ends an executor whose rebuilding it gave up, which could take a side later.

**What lost.** Stopping only for a quorum that agrees in itself needs roots of one slot, which peers under load seldom send.

**Cost.** An outvoted executor answers for the length of one save more, as a minority. Its checkpoint has its wrong state, but its note of answers already demanded an empty folder.

**Test.** `TestAnExecutorThatWasOutvotedOutvotesNobody` and `TestExecutorsThatAllDifferSaveWhatWasToldBeforeTheyStop`.
