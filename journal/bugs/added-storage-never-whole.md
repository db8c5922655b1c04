# After a storage node was added, the warning on redundancy never ended

**Found by** a test of the operator's tools.

**Cause.** The figure counts the group's first seats, which alone have shards of all batches. `status` and the alerts compared it with the present size.

**Fix.** Nodes also report how many seats lack any of their own shards, and whether the batches of any size that the group has had are within f disks of
being lost. `status` and the alerts go by those.

**What lost.** Comparing with the first size: an added seat that is down would not show. Lowering the figure for such a seat: it would raise
`RedundancyCritical` in a grown group that is far from it.

**Cost.** Two more gauges. Operators have to load the new rules.

**Tests.** `TestAnAddedSeatIsJudgedByItsOwnBatches` in `internal/storage`, and `TestStatusJudgesRedundancyByTheNodesThatKnow` in `internal/tools/cli`.
