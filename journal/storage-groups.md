# Storage groups

**Problem.** Each of 12 storage nodes takes a quarter of all bytes. At ten times the peak that is 125 MB a second into
each node and onto its disk, and a larger committee does not help: a certificate still needs two thirds of it, so every
batch costs every node a message, a signature and a sync.

**Choice.** The storage nodes form several committees, and each keeps its own gateways' batches. Seat i is in group
i mod G, and gateway j stores with group j mod G. A batch's header names its group, so a reader knows whom to ask.
Nothing else changes: one log, one overview, one path for repair.

| option | why not (reasoned; only the choice was built) |
|---|---|
| a group for each set of chains | a bundle's legs travel in one batch, which would need several certificates |
| the gateway picks any group for each batch | an executor codes a push before it knows the batch, and groups can differ in size; and a gateway would keep links busy to every storage node |
| a random sample of all nodes for each batch | 9 of 12 bears 3 liars only if no sample can hold more |

**What it costs.** The fault bound holds for each group: 3 of its 12 may lie, not a quarter of all. A group without a
quorum stops its own gateways, and clients then move to the others. A chain reads from every group. The number of groups
is fixed at genesis; seats that are added later join the groups in turn.

One seed in seven of the simulator has two groups, each with its own liars and lost disks, if it has two gateways.

With disks as the limit, 1, 2 and 4 groups served 6,200, 10,800 and 23,800 a second
([the method](../docs/scaling.md#storage-groups)).
