# Freeing blocks without holding up syncs

**Problem.** Once packs were at work, the bundles' p99 at `peak` was set by a few lone seconds, one range apart, in which the slowest bundle took 280 to 560 ms.

**Method.** Runs of 70 s on 32 vCPUs (AMD EPYC) with one virtual disk, which has ext4 without a journal and is mounted with `discard`. `perf record -a -e block:block_rq_issue,block:block_rq_complete` timed every
request to the disk. Other programs shared the machine, so the disk's times say more than the bundles' do.

## What the disk showed

The disk serves one request at a time. It writes 2.2 GB a second, and discards 2.5.

| seconds in which storage | the disk's p99 for a write, in ms | the slowest bundle |
|---|---|---|
| only takes batches | 1.0 to 1.6 | 68 to 96 |
| reads 130 MB of shards for a builder | 1.0 to 1.6 | 70 to 88 |
| writes 190 MB of stripes | 1.0 to 3.4 | 72 to 145, until [second 58](#what-is-left) |
| **releases segments, 0.6 to 1.9 GB** | **3.7 to 25** | **155 to 554** |

All members release a pack's segments in the same second, since the log tells them at once. Each deletion sends discards of up to 55 MB, and a sync is three requests in a row, which each wait behind those.

## Options

| option | result |
|---|---|
| **A file loses its name at once, and is then shortened by 1 MB or more every 50 ms** | Chosen. It is in the host's file system (`host/freeing_linux.go`), so it serves every role and every kind of file, and no core knows of it |
| The next segment takes the file, after `FALLOC_FL_ZERO_RANGE` | Lost. That should keep the blocks, but Linux 7.3 discards them too, and the stalls stayed: 1.3 and 2.1 GB in a second. It is in the commit "Give the next segment the blocks of one that goes" |
| The same without zeros | Not built. It would end the discards, and twelve writers of 200 KB took 1.2 to 1.5 ms over old blocks against 1.6 to 1.8 over new ones. But a backup finds a log's end by its zeros, and a recovery would search 64 MB of clients' bytes for headers that a 32-bit check guards |
| Writing real zeros | As much work for the disk as the discards |

Shortening a file that somebody still reads would look like damage, and a backup does keep deleted files open. So each step first takes a lease, which Linux gives only on a file that nobody else has open.

## What it gains

| one run each | most MB discarded in a second | the disk's p99 for a write in those seconds, in ms |
|---|---|---|
| before: the second and third releases | 1,084; 1,873 | 6.2; up to 25 |
| after: the second release, over six seconds | 306 | 0.8 to 1.1 |
| after, with packs of 128 MiB: 23 seconds of releases | 273 | 0.7 to 2.8 |

It costs 0.03 cores, and a descriptor for each file that waits. **Its gain at the bundles' p99 was not measured.** Other programs filled the machine in the later runs. Three pairs of 50 s on another machine met a host
that kept the processors waiting for 518 to 1,078 s in each run, and both builds refused work in all six.

## What is left

In two runs with large packs, every write took 6 to 14 ms from second 58 on, with next to no discards. Each run then held about 12 GB that it had just written. Nothing in the guest explains it, and the likeliest cause
is the host holding back a writer of too many dirty pages. With small packs, shards go within 15 s. A run of 75 s then had four such seconds. In one of them 869 MB were discarded, presumably for another program.

## Wrong guesses

- That the builders' reads or the stripes' writes were to blame. I had begun to design a cache of recent shards, which would have taken 64 MB a node for nothing.
- That zeroing a range is only a change of the file system's own records.
