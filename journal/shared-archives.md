# How many nodes may depend on one archive

## The problem

Four storage nodes had one archive, as in the operating guide's rehearsal. It was lost, and with it every old batch, though `status` had called the layout
healthy (`scripts/recovery/run lost-archive-freezes-storage`). The manual warned of it in bold, which had not kept the guide itself from doing it.

## How nodes find out

| option | judgement |
|---|---|
| Compare settings over the links | `/mnt/archive` on twelve machines may be one export or twelve disks, and one bucket has many addresses |
| Put a random name in the archive, and compare that over the links | Creating it is a race, and a node that is down cannot say that it depends on the archive |
| List the other seats' folders | It takes a request for each 1,000 files, and all the nodes can find them empty at once |
| **A mark for each seat in the archive** | Chosen. It needs only `Put` and `Get`, moves with the data, and counts nodes that are down |

Only the last was built.

## What they do about it

Refusing to start would turn an upgrade into an outage. Copying segments without deleting them would need a second state in the catalog, for copies that nothing reads.
So f nodes move their segments, and the others keep theirs. A node writes its mark and then reads the others', so of two that race, one sees the other. This assumes that a
read sees a finished write, which a network file system that caches missing names can delay.

With that one mark, nodes that seal their first segments together would all see each other, and none would ever move one. Hence a second mark, written at the start, by which
higher seats give way to lower ones. It also lets `status` tell of the layout on the first day, and not when 16 GiB have been written.

A claim costs about 26 reads of one byte for each segment of 64 MiB, by count of the code. An idle node with an archive of its own makes none after its start.

## Buckets

The limit first held for buckets too. That broke two layouts that had worked.

- One bucket for the whole network is the usual way to use an object store. After the upgrade 9 of 12 storage nodes would have kept all new data. At the manual's 1.2 TB
  of shards a day their disks fill within days, and the network then refuses all submissions. A certain outage would have replaced an unlikely loss.
- The manual allowed a key that reads only its own seat's names, or may not list. Such a node could not read the other marks, and moved nothing even to a bucket of its own.

| option | judgement |
|---|---|
| **The limit for buckets too** | Chosen in the end, with the two failures above as a step of the upgrade |
| The limit, until a node's disk is tight | It ends in the same layout, later and without a decision by anyone |
| The limit for new networks only | The same settings would behave in two ways |
| Ask the store for its versioning and replication | It needs further permissions, and many compatible servers do not answer |
| All nodes use a bucket, and `status` and the alert name the layout | Built, and taken out again |

An object store survives a lost disk by itself, which was the reason for trusting it. But a deleted bucket or account, or a server with one disk, still lost saved data, and only a
warning stood in the way. A full disk refuses submissions, announces itself for days, and loses nothing. Every released manual forbade the layout, and one setting accepts it.

## What is left

What older releases have moved into a shared archive stays there, since it need not fit the disks. Those nodes mark themselves by their catalogs, move no more, and
`status` asks for them to be separated. Two folders on one disk look like two archives.
