# With a short patience, a leg said yes too late for the deciding leg

**Found by** the simulator: [seed 81,001,240](../seeds-past-a-bound.md), with K = 200, R = 80, a patience of 2 slots, and regions 40 ms apart.

**How it showed.** A leg waited 118 slots for a key, and said yes. Its report missed the deciding leg's last turn, so the bundle held the key until its deadline, and ended as `timeout`.

**Cause.** The wait left the report the patience. That bounds deadlocks, and says nothing of how long reports take. The report age does.

**Fix.** From version 3 of the rules the wait leaves a quarter of the report age, if that is more. With the defaults both are 20. The seed passes on its build with this change alone.

**What lost.** The whole report age, which no report can miss: it would cut the default wait from 100 slots to 40. A report that takes over a quarter of it can still time the bundle out.

**Cost.** With a patience below a quarter of the report age, such a leg ends in `conflict` that much sooner.

**Test.** `TestALongWaitLeavesItsReportTimeThoughThePatienceIsShort`.
