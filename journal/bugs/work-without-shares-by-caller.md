# One caller could take all of a gateway's time for changes and searches

**Found by** a test of gateways.

**How it showed.** A stranger's 4,000 changes with worthless approvals delayed another's by up to 4.1 s. One address with 100 searches a second got 18 of another's 30 refused by the explorer (the report's figures).
`Fetch` with an id searched a whole batch outside every budget.

**Cause.** Changes waited at one mutex, and searches took one budget in the order of their arrival.

**Fix.** Changes and searches of batches wait in the budget for heavy calls, where callers take turns. In the explorer, a caller within an equal share may book a second burst.

**What lost.** Giving each caller at most half of the explorer's burst would refuse a lone user sooner.

**Cost.** On under three cores, changes are checked more slowly. The explorer's burst can be twice as large.

**Tests.** `TestCallersTakeTurnsAtChangesAndAtSearchesOfBatches` and `TestAFloodOfSearchesLeavesOthersTheirShare`.
