# Durable writes with no thread that waits

**Problem.** A log's group was written and synced in a Work. That woke a worker, the runtime's monitor and the loop
again, ten times in all, and copied each byte into the page cache. [fsync.md](fsync.md) had tried direct I/O only in
such a thread, and found little. The hand-overs were the cost.

## Options

| option | why not, or why |
|---|---|
| a raw direct write on the loop | The prototype. A disk that takes 5 ms stops the node for 5 ms. |
| io_uring | Docker's default filter refuses it, so the fallback would be the usual case. Not built. |
| **`io_submit` with `RWF_DSYNC` and `RWF_NOWAIT`, and an eventfd in Go's poller** | [A thread](#a-thread-for-io_submit) has since replaced that flag. One call to start and one to reap. What would wait is refused, and goes to a Work. |

By io_submit(2), `RWF_NOWAIT` refuses to wait for locks, a congested disk or the allocation of blocks. ext4 also refuses
a write that grows the file. So one group in 30 or so takes a Work, and prepares room for the next ones: zeros after a
small group, `fallocate` after a large one. Only ext4 and XFS are trusted with this, and only ext4 was run. ext4 may
still wait for its journal to note a file's time, and XFS may refuse a write for the same reason.

## Numbers

12 processes wrote 200 KB every 16 ms, and 7 wrote 700 B every 8 ms, all at the same instants on one virtual disk with
ext4 and no journal. Two runs of 2 s each, while the machine did other work. The timer's wakeup is included. The kernel's
own threads, which finish a direct write, are not.

| | large: µs of CPU, wakeups, p50 in ms | small: the same |
|---|---|---|
| write and `fdatasync` in a Work | 850 to 864, 12, 3.0 to 3.1 | 576 to 593, 10, 1.4 to 1.6 |
| direct | 320 to 363, 2.7, 3.2 to 3.5 | 227 to 242, 2.6, 2.2 |
| **direct, large groups from huge pages** | 290 to 417, 2.8, 2.8 to 3.1 | 292 to 294, 2.8, 1.5 to 1.8 |

We had expected direct writes to be quicker. Alone they were (0.6 against 1.1 ms), but in a crowd they were slower until
the buffer was one piece of memory. Zeros ahead of large groups as well doubled the bytes, and took the p90 to 15 ms.

In one run at peak on an overloaded machine, pairs of storage nodes had different settings. The figures are cores for
twelve such nodes, from a profile.

| as built | through the cache, in a Work | no wait for other gateways | a wait of 4 ms, not 2 | prompt slots, four rounds a second | small pages |
|---|---|---|---|---|---|
| 1.17, 1.21 | 1.69, 1.86 | 1.03, 1.36 | 1.17, 1.20 | 1.12, 1.19 | 1.11, 1.13 |

Only the direct write stands out from the noise. The other steps are kept for the wakeups or the waiting that they save.

## A thread for `io_submit`

**Problem.** `RWF_NOWAIT` did not keep its promise. `aio_write` waits for a frozen file system whatever the flags say, so under
`fsfreeze` a node's loop stood still, and it answered no `/healthz`. XFS refused 21 of 21 writes at a light load, since the
file's time had to change. Executors were about to use the same writer for their notes, which as Works cost 2.5 cores at peak.

Cores of all nodes at `peak`, with direct notes, in three rounds of 8 s in turn on a quiet machine of 32 cores. Before the
change, another such machine had 15.7, 16.1 and 16.3 cores, and 3.5 wakeups a submission. The first three rows are in the commit
"Write an executor's notes directly, and try three threads for io_submit".

| who calls `io_submit` | cores | wakeups a submission | verdict |
|---|---|---|---|
| the loop, by a raw call | 14.3, 13.5, 13.1 | 1.5 | a frozen disk freezes the node |
| a goroutine, by `Syscall` | 16.0, 14.9, 14.2 | 2.2 | each call wakes the runtime's monitor, which gives half of the gain back |
| **a thread that stays in one system call, as the runtime sees it, and reads requests from a pipe** | 15.0, 13.8, 13.5 | 1.8 | chosen: safety costs one wakeup a write, or 0.4 cores |
| io_uring with `IOSQE_ASYNC` | not built | | the same one wakeup. But Docker refuses it, and a write ends only when the thread that began it is out of the kernel, which Go may have sent to a hung archive meanwhile |

That thread may wait, so `RWF_NOWAIT` is gone, and XFS takes the writes as ext4 does. A write that finds no room is done again in a Work, which
already knew how to wait for room.

## Torn blocks

An append used to write its last, partial block again. That is safe if a power cut leaves each sector old or new, as most
databases assume. It is not if the disk ruins the block, and one power cut can reach every node. So each sync now pads to
4 KiB, opening cuts a torn group whole, and simulated disks ruin sectors. On Linux, opening no longer writes the last
records again either: it empties the file's cache, and reads what the disk has.

Padding costs 2 KB a sync on average. At peak, storage nodes held 3.30 to 3.33 bytes a byte in runs of 8 s, with the room
prepared ahead, against 3.16 to 3.18 before. A nearly idle node would store over ten times its data, so a full segment that is more
than half padding is compacted. Fresh shards are now read from the disk, not from the cache.

## Not taken

One signature for all of a sync's receipts would save at most 0.05 cores, and put a Merkle proof in every certificate.
