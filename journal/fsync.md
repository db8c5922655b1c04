# What makes a sync cheap

Every submission waits for a storage node's sync and for two of a sequencer's, and on one machine 19 processes sync
one disk. We measured the write pattern alone: 12 writers of 17 KB records at 800 a second and 7 of 700 B at 400 a
second, each with group commit and `fdatasync`, for 1.5 s a row. The disk is a virtual one with ext4 and no journal,
on a 32-core machine that was doing other work. One run each, so the first and last rows show the noise.

| large records | small records | large: p50, p99 (ms) | small: p50, p99 (ms) | cores |
|---|---|---|---|---|
| plain append | plain append | 1.75, 4.9 | 1.16, 4.3 | 2.2 |
| `fallocate`, size kept | the same | 1.35, 5.1 | 1.20, 4.9 | 2.0 |
| plain append | zeros written ahead | 1.31, 2.8 | 0.99, 2.6 | 2.3 |
| `fallocate`, size set | zeros written ahead | 1.27, 2.7 | 1.15, 2.5 | 2.3 |
| zeros written ahead | zeros written ahead | **0.63, 2.1** | **0.74, 1.8** | 2.1 |
| plain append, again | plain append | 1.17, 2.6 | 1.17, 2.8 | 2.6 |

We expected `fallocate` to help. It is within the noise, presumably because the sync still has to write the inode:
the size changes, or an extent turns from unwritten to written. Overwriting real zeros changes no metadata, and about
halves the median. So the log writes zeros ahead (`Options.ZeroAhead`), with two limits:

- never more than the segment already holds, and at most 512 KB for shards, so disk use does not grow;
- none after a large append. Zeros double the bytes written, which this disk could not bear at four times the peak
  (1.2 GB/s by arithmetic), and a large group gains least.

No pattern changed the CPU cost, some 150 to 240 µs a sync including the benchmark's own scheduling. Only fewer syncs
lower that.

Direct I/O was tried later, with 12 writers of 110 KB every 8 ms: 0.50 to 0.61 cores, against 0.65 to 0.72 with zeros
ahead and 0.8 for plain appends. That is too little for what it risks, since fresh shards are read through the page
cache, which the kernel does not keep strictly in step with direct writes. They were taken later, [without the thread](direct-writes.md).

## One sync a slot

Four gateways each seal once a slot, but not closely enough together for group commit: a storage node synced for
nearly every batch. So the first batch now waits a little for those of the other busy gateways. In one run of 8 s at
peak, with slots of 16 ms, three nodes had each setting. Each took 2,036 batches; the CPU time includes its start.

| longest wait | syncs | CPU seconds |
|---|---|---|
| none | 1,731 | 1.51 |
| **2 ms** | 838 | 1.30 |
| 4 ms | 655 | 1.25 |
| 8 ms | 541 | 1.22 |

The shortest has most of the gain. The goal of 1.3 cores for all twelve is still missed. In a profile taken before this
change, writing and syncing had 30% of the samples, sockets and TLS 18%, signatures 9%, SHA-256 8%, allocation 8% and
the scheduler 8%.

## A torn tail or rot

A crash may keep any subset of the unsynced sectors, so a sound record after a bad one does not show that the bad
one was ever durable. Each record therefore says how much of its segment had been synced when it was written.
Damage below a later record's mark is rot and is reported; any other is the torn tail and is cut. A restart seals
the segment and starts another, which needs no truncation (Pebble's `vfs` has none).
