# A grown storage group lost its past with its first nodes

**How it was found.** By a test of the promises: a group grew from 4 nodes to 12, the first 4 lost their disks, and a confirmed payment's data was gone. The manual promises 5 of 12.

**Cause.** Batches and packs kept the coding of their time, and added seats got nothing of them.

**Fix.** Each added seat works out one more stripe of every earlier pack, and readers turn to those seats. [The design](../a-grown-group-and-its-past.md) has the options and the cost.

**Tests.** `TestAGrownGroupsOldBatchesBearAsManyLostDisksAsItsNewOnes` showed it. `storage/packing/past_test.go` has liars, a second growth, rot, successors, version 6 and the search for lost batches.
`scripts/recovery/run packs-follow` shows it on real processes: without the fix, its audit and its payments' fetches fail.
