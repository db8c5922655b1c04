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
quorum stops its own gateways, and clients then move to the others. A chain reads from every group.

One seed in seven of the simulator has two groups, each with its own liars and lost disks, if it has two gateways.

**Measured** on release 0.1.0. In these runs storage was the limit: groups of 4 nodes, each of which takes half of its group's bytes, on disks held to
6 MiB a second. 40 chains and 4 gateways were offered 30,000 submissions of 2 KB a second.

| groups | final a second | MB a second saved | the disks allow |
|---|---|---|---|
| 1 | 6,200 | 12.5 | 12.6 |
| 2 | 10,800 | 21.9 | 25.2 |
| 4 | 23,800 | 47.7 | 50.3 |

## Adding a group to a running network

"Seat i is in group i mod G" cannot survive a new G, since every seat would change its group. So the registry keeps each
seat's place in a table. The genesis fills it as before, and a new group takes new seats. A seat that is added alone joins
the smallest group in use, which on a network of 0.1.0 is the same as in turn. Batch headers already named their group and
a storage epoch, so no stored format changed, and the move of a gateway is the path that a new storage key already took.

| option | why not (reasoned; only the choice was built) |
|---|---|
| one change that adds the group and moves gateways to it | a node starts only once it has a seat, so those gateways would save nothing until the operator had started nine nodes |
| gateways move by themselves when the group answers | executors must know a gateway's coding before its batch, and the log's rule needs one answer for each slot |
| a group in each gateway's entry | one change, and one round of signatures, for each gateway; and that entry's encoding is pinned |
| spread old batches over the groups | section roots commit to every shard |
| **add the group, and then name the groups in use** | chosen: it also lets a full or broken group be left out |

A new seat follows the overview from the slot that added it, so its start does not grow with history.

The test on real processes found that `status` had always panicked with two groups: a group's committee looked its members
up by seat. Of 200 seeds of the simulator none failed, with 42 added groups and 57 moves of the gateways.
