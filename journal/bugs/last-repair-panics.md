# The last repair of an idle storage node could crash it

**Found by** a test of storage, by reading.

**How it showed.** As an index out of range, in a test that sets the node's state by hand. It was not seen on real processes.

**Cause.** Once a repaired record was durable, the node started further repairs, and then looked at the intake's last batch. With a pass over the debts still open, the first step ran a round that emptied the intake.

**Fix.** It looks first. That costs nothing.

**Test.** `TestTheLastRepairOfAnIdleNodeMayStartARound`.
