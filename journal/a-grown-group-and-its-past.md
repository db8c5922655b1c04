# A grown group keeps its past on its first nodes

This bug is open. A test of the promises found it: a network began with 4 storage nodes and grew to 12, the first 4 lost their disks, and a confirmed payment's data was gone. The manual promises 5 of 12.

A batch and a pack keep the coding that they were certified with, and an added seat gets nothing of them. The guard on replacements already counts each earlier size. `status` does so only once a node is down.

No fix has been tried. Saying the limit is no fix. A real one stripes old packs again over the larger group and has the log order their new certificates, which is a change of the ledger and needs a version of the rules.
It should follow the redesign of packs, whose backlog it would add to.

`TestAGrownGroupsOldBatchesBearAsManyLostDisksAsItsNewOnes` shows it. With 2 disks lost in place of 4, its fetch succeeds.
