# A backlog of scheduled calls stops its chain

**Found by** a test of executors, on real processes.

**How it showed.** One account scheduled 100,000 calls of 0.2 ms for one time. Others' scheduled calls were 27 s late, and their transactions got `chain_lagging`.

**Cause.** Each slot started 256, which took three slots' time, whether or not the chain kept up.

**Fix.** From version 5 on, `roomForScheduled` shrinks with the age of the oldest unconfirmed report. That follows from the log, so all replicas agree. Retries take the same room.

**Options that lost.** Starting none above a fixed age would starve scheduled calls on a busy chain whose reports always take longer. Halving alone let the first slots run up a lag of over 40 slots in the test.

**Cost.** Where reports take 4 slots a backlog drains at 128 calls a slot, and where they take 12, at 42.

**Tests.** `TestABacklogLetsItsChainKeepUp` in `internal/executor/resolve`.
