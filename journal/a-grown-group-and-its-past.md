# A grown group's past

**Problem.** A test of the promises began a network with 4 storage nodes and grew it to 12. The first 4 lost their disks, and a confirmed payment's data was gone. The manual promises 5 of 12.
A batch and a pack keep the coding that they were certified with, and an added seat got nothing of them.

## The design: an added seat adds a stripe

A row of the Reed-Solomon matrix depends only on its number and on how many stripes are needed. So a pack of 2 of 4 is also the first four stripes of a pack of 2 of 12.
From version 7 on, each seat that a pack has no stripe for works out the parity stripe of its own number, and keeps it like any other. Nothing is ordered, replaced or deleted.
A group's margin rises by at most one with each seat, so a pack that bore the margin of its own size then bears that of the present one.

| question | answer |
|---|---|
| The log's root does not cover an added stripe. Why can a liar not poison a read? | Its chunk is only a claim. It comes with the digests of the row's data chunks, proven against the ordered root. A reader rebuilds the data, and takes it only if it has those digests. If not, it gets one more chunk and tries the other choices |
| How many choices? | Within the margin, the lost first stripes and the lying added ones are together at most the margin's rise. From 4 to 12 that is 3, so three tries |
| Why can a lying predecessor not leave a wrong stripe in the bucket? | The file is signed by the node that worked it out. A node counts only a file with its own signature. It serves another's meanwhile, and makes it anew. A restored node has its key, and so only checks its files |
| Batches that are not packed yet? | The next pack takes them over the whole group, as before. A lot now ends with the slot that adds a seat, so that happens at once |
| A second growth meanwhile? | A seat's stripe does not depend on the group's size, so no work is lost |
| Readers? | They ask the added seats once the batch's own have failed. Those answer from the pack, with enough shards |
| Readiness? | No certificate counts on an added stripe, so a new node is ready without them, and the group can grow on |
| `status` and the guards? | A node says whether it holds the past: all up to the last growth is packed, and it has checked its stripe of each such pack. The guards count each earlier size as before, unless enough nodes say so. `status` warns until all do |

## What lost, on paper

| option | why |
|---|---|
| Striping old packs again, with new certificates in the log | It keeps fewer bytes: 1.7 for each in place of 6, after 4 to 12. But a slot would have two packs. The catalog, the index, each stripe's state and each member's word all go by slot, and a recovery can lose the second certificate after the first stripes have gone. It would also be the first thing that deletes a stripe, and each further seat would begin it anew |
| Packing the log again from slot 1 | The same, and new history would wait behind the old |
| Plain copies of the first stripes | The root covers them. But 7 of 12 grown to 18 still bears only 5, since six stripes have no copy |
| Only as many added stripes as the margin needs | 3.5 bytes in place of 6. But a seat's duty would change with each growth, and the room on the nodes would differ |
| A root of the added stripes that more members state than may lie | Every member would have to read the whole past again at each growth |

## What it costs

- **Room.** Each added node keeps as much of the past as a first node does. After 4 to 12 that history takes 6 bytes for each in place of 2.
- **Traffic.** Each added node reads all earlier packs once, as an emptied node does. So does its successor.
- **A small pack** at each added seat.
- **The guard refuses more.** An added seat may have the last stripes of the past, so its replacement now counts every earlier size, until enough nodes hold the past.
- **An audit** of earlier batches also has each added node read them.

Nothing changes for a group that never grew.

## What it leaves

Batches that no pack has stay on the first seats: those in the range of a lost slot, and those that were saved from a pack which is lost for good. No node then says that it holds the past, so `status` and the guard go on counting the earlier sizes.
`TestAGrownGroupSpreadsTheBatchesBesideLostSlots` shows it. Ending lots at the edges of the lost slots would pack their neighbours, but not those of an empty pack that is ordered already. I did not try it.

## Checks

Beside the tests, 400 seeds of the simulator ran with a passing change that grew storage in each storm. In 129 a grown group's past then had to reach every sound node, and to bear the present margin, and it did.
One other seed failed, with no growth in it: a timeout after dropped blocks across regions. On real processes a group that had grown from 4 to 12 was also restored, once, without the archives of its first 4 nodes and one more.

## Wrong guesses

- That the guard only had to relax. It had never looked at earlier sizes for an added seat, and so would have let their stripes go one after another once the first seats were lost.
- That the search for lost batches would ask the added seats. It asks those who owe a batch and name a pack, and an added seat does neither. It now asks them, and waits for those that are silent.

The case `packs-follow-a-grown-group` failed in its first whole CI, since the machine's disk was four fifths full, and nodes without an archive then wait by design. Those nodes now get small disks of their own.
