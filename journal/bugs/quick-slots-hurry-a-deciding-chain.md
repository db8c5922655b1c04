# Under a light load, a deciding chain had a quarter of its time

**Found by** the design of [quick slots](../light-load.md).

**How it showed.** In a simulated network, a deciding chain reported its slot and then paused for 2.2 s. Its bundle timed out, though a deadline lasts 3.2 s.

**Cause.** Slots slowed down only for a late report, and such a chain owes none.

**Fix.** Leaders count the admitted verdicts, and keep the whole beat while a bundle has lacked just one for 14 slots.

**What lost.** A rule of the ledger would bind liars too, but would put every open bundle into the ledger's state (reasoned). Slowing down only after 40 slots spares waits for keys, but failed the test.

**Cost.** A map entry for each bundle in each sequencer, for one deadline. A deciding leg that waits long for a key also takes a lightly loaded log back to the usual pace. A lying leader can still hurry its own slots, and so can one that has just leapt.

**Test.** `TestADecidingChainMayPauseForMostOfTheDeadlineUnderALightLoad`.
