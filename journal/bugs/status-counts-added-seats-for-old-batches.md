# Status overstated the redundancy of a grown group

**Found by** a test of growing a storage group.

**How it showed.** In a group grown from 4 to 7, with seats 0 and 1 down, `status --nodes` said that 5 nodes hold every batch, and that a batch needs 3. The oldest were on 2 nodes, and needed both. The metrics were right.

**Cause.** It took a node that holds all its own shards for one that holds every batch. An added seat has none of the earlier ones.

**Fix.** For a grown group it also gives the figures of the first seats, and names the runbook if the nodes call the redundancy critical.

**What failed.** The first fix gave only what the oldest batches need. With seats 3 to 6 down, that showed a node to spare, while the newest batches had none. It now gives both.

**Cost.** None.

**Test.** `TestStatusCountsOnlyTheSeatsThatAnOldBatchLiesOn` in `internal/tools/cli`.
