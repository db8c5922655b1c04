# A deciding leg waits past its turn, and its chain is blamed

**Found by** the simulator, with seed 213027200.

**How it showed.** With all chains up, a bundle ended as `timeout`, and held its other leg's keys for 80 needless slots.

**Cause.** The deciding leg got its turn late, and then waited for a key past its last turn. It was parked again, and never gave a verdict.

**Fix.** From version 5 on it says no, as `conflict`.

**Options that lost.** Saying no also after a yes that came too late would end the known issue of slow reports. But the deciding chain cannot tell a leg that waited from a chain that was down,
so it would take the blame for the other's outage. [A later fix](slow-report-after-a-wait.md) found a way to tell.

Leaving a waiting leg's report the whole report age was tried too. It ends that expected failure, but cuts the wait from 100 slots to 40, and `TestBundlesThroughTwoContendedChainsWaitTheirTurn` then fails.
So it aborts bundles that commit today, to give a rare abort another name. Renaming the abort at the deadline was not built: a yes has no room to say that it waited,
and installed clients conclude `timeout` from the log by themselves.

**Cost.** One verdict.

**Tests.** `TestADecidingLegThatWaitsPastItsLastTurnSaysNo` in `internal/executor/resolve`.
