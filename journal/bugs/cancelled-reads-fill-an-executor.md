# Cancelled reads took all of a gateway's places at the executors

**Found by** a test of gateways.

**How it showed.** One caller sent costly queries, and cancelled each after 100 ms. Others' reads through that gateway took 475 ms in place
of 5.

**Cause.** A cancel freed the caller's place at once, while executors kept the query for 2 s.

**Fix.** A question of a read that has ended keeps its place until each executor that was asked has answered, or for 3 s.

**Rejected.** A message that cancels at the executors changes the links between nodes.

**Cost.** While an executor is dead, a cancelled read may keep its place for the whole 3 s.

**Tests.** `TestCancelledReadsKeepTheirPlacesUntilExecutorsAnswer`.
