# Half an hour at 25,000 a second

**Question.** Does anything grow with time alone? The goal is no growth in latency or backlog, and memory that follows
only the state's size.

There were three runs of `workloads/soak.toml`. The third meets the goal, and [the last section](#half-an-hour)
has its figures and method. All ran on virtual machines whose hosts were shared. The first had 27 machines and 102 cores,
and the other two the same 8 machines of 8 cores.

| run, commit | exit | bundle median, minute 1 and 30 | p99 of the run | an executor with constant keys, MB | a storage node, MB |
|---|---|---|---|---|---|
| 1, 510767f | 1 | 77, 75 ms | 145 ms | 82 to 114 | 71 to 107 |
| 2, 1681c5d | 0 | 55, 73 | 131 | 67 to 70 | 59 to 64 |
| 3, a05e20e | 0 | 68, 58 | 107 | 67 to 70 | 57 to 61 |

Memory is resident, from minute 1 to minute 30. Other changes came between the runs, so compare latency within a row only.

## Executors

The growth was Pebble's, and that of an index of 15 minutes of outcomes. [Checkpoints are now plain
files](executor-checkpoints.md#plain-files-in-place-of-pebble), with the index on disk.

In run 3 an executor with constant keys had 68.2 MB at minute 3 and 69.7 at minute 30. Heap profiles of run 2 showed
nothing that grows, but they sample only every 512 KB. The list of files takes about 0.2 MB, by estimate; the rest was
not traced. At minutes 15 to 18 and 26 to 28 the mean was up to 2 MB higher, and then fell again. We took that for walks
over the state, whose parts made five times their size in garbage. They no longer do (1b0e3b2, after run 3).

**What an executor need not hold.** A quiet one had 45 MB of its own, of which 16 were room for the collector. In one
run of 50 s, each chain's three replicas got different amounts:

| least room | private MB of 40 replicas | their CPU seconds |
|---|---|---|
| 16 MiB | 2,160 | 142.5 |
| 8 MiB, chosen | 1,859 | 142.2 |
| 4 MiB | 1,720 | 145.3 |

The state takes about 140 bytes a key in pages, and 10 to 20 in its index. The tree is over half of that. It cannot point
into the table, since it runs a slot behind on another goroutine, so it was left alone.

**Wrong guess.** Heap profiles showed megabytes of socket addresses. They were a few samples of 32 bytes each, scaled up,
and the heap did not grow.

## Storage nodes

A small network on one machine grew in the same way: 15 MB a node in ten minutes, four fifths of it outside Go's heap.
A loop that fed the index half an hour of entries, and read old ones as the scrub does, found two causes.

| the index's store | private MB after 3, 10 and 30 minutes | rewritten | CPU in 5 s, at the end |
|---|---|---|---|
| as it was: Pebble's levels, a cache of 8 MiB | 16, 25, 28 | 5,400 MB | 285 ms |
| small levels, a cache of 4 MiB | 14, 20, 23 | 270 | 20 |
| the same, with `MALLOC_ARENA_MAX=1` | 11, 12, 12 | 270 | 19 |
| the same, built without cgo | 15, 14, 17 | 270 | 19 |
| small levels, 2 MiB | 12, 14, 16 | 270 | 19 |
| small levels, no cache: chosen | 8, 9, 9 | 270 | 34 |

- **The C library.** A plain `go build` uses cgo, and Pebble then takes its blocks from `malloc`. Each thread has an
  arena, and each arena keeps what the cache once had in it. Releases are built without cgo, but a build from source
  should not grow either, so blocks are left to the system's cache.
- **Merges.** The index is flushed every 5 s, and Pebble merged every second flush into a level of up to 64 MiB. For
  60 MB of index it wrote more than the node's shards come to. Now 16 flushes gather, and the first level has 4 MiB.

## The scrub

Run 2 passed, but its latency rose, and storage nodes went from 0.10 to 0.17 cores each. A profile of the idle network
afterwards showed the scrub, which took 67 ms of each second in one piece. It read 8 MiB a second and paused for 30 s
between passes, so it ran for a growing share of the time as the log grew. Two thirds went to looking records up in the
index, which the missing cache had made dearer. It now reads 512 KiB a second, unless a pass would take over a week. In
run 3 storage nodes took 0.11 cores at the start and 0.09 at the end.

The machines' own speed varied by about a fifth in both runs, so the scrub need not have been all of that rise. Nor is
the fall in run 3 the product's doing.

The scrub also left all that it read in the system's cache: 12 GB on a machine with four nodes. It now drops it.

## The benchmark

Run 1 looked up aborts that were older than executors keep. It now asks about the last 10 minutes, and runs 2 and 3
made every check. With one generator, so that no rows travel, the checks took 131 and 170 s in place of 7 minutes. Most of
their work is the serial replay, in which one chain cannot be spread over cores. The record takes 350 bytes a
submission, 16 GB in all, and the checks raise that to 24 or 25 GB. That was not reduced.

## Left open

A storage node's index is still [not archived](archive.md#left-open). It needs the slot in each request for shards, and
pages that repair can change after they have moved. That is a second archive with its own repair, for a quarter of a
percent of the bytes.

## Half an hour

One run of `soak.toml`, 25,000 small submissions a second, on 8 machines of 8 cores. Three had the sequencers, the
storage nodes and a gateway each, four the executors, and one the generator and a gateway. All 45 million submissions got
the right outcome, no check failed, and 1.5% of the saved data was read back. The bundle p99 was 107 ms.

Times and backlog are of one minute. Memory is resident MB at its end, summed over the group, so the program's 28 MB count
once for each process.

| minute | 1 | 3 | 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|---|---|
| bundle median | 68 | 71 | 70 | 69 | 66 | 67 | 62 | 58 |
| bundle p99 | 107 | 114 | 114 | 108 | 105 | 106 | 100 | 87 |
| submissions under way | 1,095 | 1,159 | 1,145 | 1,126 | 1,077 | 1,100 | 1,033 | 969 |
| 7 sequencers | 678 | 681 | 705 | 706 | 675 | 680 | 691 | 683 |
| 4 gateways | 591 | 613 | 597 | 608 | 616 | 615 | 618 | 620 |
| 12 storage nodes | 686 | 697 | 704 | 721 | 724 | 733 | 737 | 732 |
| 90 executors with 6.6 million keys throughout | 6,001 | 6,137 | 6,158 | 6,182 | 6,314 | 6,251 | 6,284 | 6,271 |
| 30 executors of the exchange and cards | 3,058 | 3,331 | 3,520 | 3,852 | 4,181 | 4,448 | 4,873 | 5,063 |
| their keys, in millions | 6.5 | 7.8 | 8.9 | 11.2 | 13.2 | 15.0 | 16.6 | 18.1 |

From minute 3 on, a new key adds about 170 bytes. Beyond that an executor grew by 1.5 MB and a storage node by 3, most of
it by minute 20.

## Half an hour with version 4

**The question.** Does anything grow with time under version 4, and does the checker's memory stay flat now that it drops its sheets? The run stores about 80 GB,
which is more than one machine here has free. The smallest fleet that holds it with cores to spare has 14 machines and 60 cores.

The first run had the code of "Give tests' executors no reserved keys". No check failed, and the network refused nothing. The one generator left 1,124 of 45 million submissions unsent, since it was short of
processor time. The bundles' median was 99 ms and their p99 330. Hosts took up to a seventh of a machine's time over the run, most from a sequencer's.

| minute | 3 | 10 | 20 | 25 | 29 |
|---|---|---|---|---|---|
| 7 sequencers, proportional MB | 608 | 700 | 737 | 708 | 729 |
| 4 gateways | 563 | 727 | 818 | 802 | 1,094 |
| 12 storage nodes | 1,004 | 1,120 | 1,160 | 1,168 | 1,176 |
| 120 executors | 8,417 | 10,615 | 10,205 | 11,270 | 11,306 |
| the generator | 4,077 | 10,516 | 11,384 | 14,988 | 15,129 |
| a storage node's descriptors | 160 | 237 | 318 | 375 | 387 |

- **The descriptors looked like a leak.** By their peers they are links: a storage node had about 220 with 120 executors. I take it that each executor opens its pair when it first needs shards, and keeps it.
- **The checker's live heap** was 2.7 GB after 5 minutes, 4.2 after 10 and 4.6 at the end, with a peak of 5.5. The whole record took 16 GB before it was kept in sheets.

The second run had the code of "Get back what a node passed over once its slots are no longer given up", and two generators. No check failed. The bundles' median was 90 ms and their p99 312.
The network refused 11 submissions, and the generators left 7,353 unsent, being short of processor time again. One machine of executors lost a sixth of its time to its host.
From minute 10 to 29, the sequencers went from 784 to 1,071 MB, the gateways from 946 to 1,162, the storage nodes from 1,111 to 1,235 and the executors from 9,336 to 11,413. I did not look into the first two.
