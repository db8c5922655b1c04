# Status spared nodes that a grown group's old batches need

**Found by** a test of growing a storage group.

**How it showed.** In a group grown from 4 to 10, with seat 0 down, `status` said that 2 more may fail. The oldest batches could spare only one.

**Cause.** It counted against the group's present size alone. A batch lies on the seats that the group had when it was made.

**Fix.** The count is the least over all sizes that the group has had. If one of them has too few nodes left, `status` says that those batches cannot be read.

**What lost.** Going by the first size alone: a later one can have less to spare. Calling the network not serving: it still saves and orders.

**Cost.** A size at which no batch was made counts too, so the figure can be too low.

**Test.** `TestStatusSparesNoNodeThatAGrownGroupsOldBatchesNeed` in `internal/tools/health`.
