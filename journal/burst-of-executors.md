# The burst of the executors

**Problem.** At `peak` the 120 executors take 8.7 of 16.4 cores, and about 0.5 ms of each comes with the slot and not with its calls. The 80 primaries all wake at one moment, and
[the last result came 9.6 ms after its block was final](where-the-time-goes.md). The aim was to remove counts. **Results now come about 1 ms sooner, and the processor time is level.** No whole core was found.

**Method.** All figures are from 32 vCPUs of an AMD EPYC with ext4 and no journal. Other work ran beside nearly every run, so variants were compared within one. Either they took turns for half a second each, or
half of the seats ran another program, and the other half in a second run. A build of its own noted when each executor had a slice, had run it, and had its note. Times are from the first executor that had the slice.

## One beat of one executor

These are from the kernel's trace points, over 3 s of one run with lean trains, before any change.

| in each beat | a quiet primary | a busy one | a quiet standby | the least for a primary |
|---|---|---|---|---|
| processor time, ms | 0.85 | 2.3 | 0.25 | 0.25 for the quiet one, estimated from warm unit costs |
| sleeps of the loop | 3.1 | 4.1 | 0.5 | 2: for the slice and for the note |
| notes, each with a wakeup of its thread | 1.4 | 1.5 | 0.2 | 1, which thrifty trains give |
| naps of Go's monitor | 0.8 | 1.4 | 0.7 | 0 |
| `read`; `write`, with those of the note's pipe | 5.6; 4.6 | 7.9; 7.7 | 1.2; 0.3 | 3; 3 |
| `epoll_pwait` | 14 | 21 | 1.8 | 4 |
| `io_getevents`; `timerfd_settime` | 3.5; 2.4 | 4.4; 4.1 | 0.5; 0.2 | 1; 1 |
| readings of the machine's load | 0.09 | 0.09 | 0 | 0.03 |

All executors together made 79 allocations for a submission, at 350 ns each, since fresh memory is in no cache. The system calls that are too many take a few microseconds each.

| cores of all executors | | | |
|---|---|---|---|
| users' signatures | 1.36 | notes | 0.65 |
| calls, and sealing their slot | 1.30 | the tree and the record | 0.63 |
| reading links | 1.13 | Go's scheduler | 0.41 |
| allocation, within the other rows | 0.73 | writing to links | 0.40 |
| coding | 0.33 | checkpoints and the tail | 0.31 |

## A look between two slots

Small pushes wake nobody, so they were read and checked with their slot, in the burst. They had then been in their sockets for about half a beat, in which the machine is nearly idle.

| option | verdict |
|---|---|
| every push wakes its primaries | A quiet chain ran its slot in 0.17 ms in place of 0.41, and executors took 0.2 to 0.5 cores more, in two pairs of runs. But it costs a wakeup for each gateway, and parts the signatures. Left |
| a lower number of entries wakes them | Not built: with many gateways it is as bad |
| **a primary takes one turn 5/8 of a beat after a slice, and checks all small pushes together** | chosen. It costs one wakeup however many gateways push |

A primary looks only while slices with batches come in a row, the machine has no time to spare, and slots are not stretched. The last slot must also have had small pushes that no proposal had named,
whose checks cost 200 µs. The first version had no such limit.

| in turns within one run: with the look, without | the limit | results, median ms | the last result | executors' cores |
|---|---|---|---|---|
| `peak` | none | 5.9, 7.1 | 13.5, 14.7 | 7.22, 7.25 |
| `peak` again | none | 5.3, 6.8 | 12.9, 15.6 | 7.45, 7.22 |
| half of it, in thrifty trains | none | 3.2, 3.5 | 5.5, 6.5 | 5.55, 5.24 |
| the same | 100 µs | 3.7, 4.2 | 7.3, 7.9 | 5.57, 5.31 |
| `peak`, on a full machine | 100 µs | 11.3, 11.7 | 27.2, 28.9 | 6.87, 6.82 |
| `peak`, on a full machine | 200 µs | 7.0, 7.6 | 16.8, 17.8 | 6.88, 6.95 |
| half of it, on a full machine | 200 µs | 10.7, 11.0 | 26.9, 27.8 | 3.90, 4.07 |

So a look costs up to 0.1 ms, which the quietest chains do not earn. The limit of 200 µs follows from that, and was not compared with the others on a calm machine. On a full one, slots are mostly stretched, and nobody looks.

## Trims

| change | its own gain |
|---|---|
| The files with the machine's load stay open, and are read by a raw call | 49 µs in place of 89 when warm, and Go's monitor is not woken. It was 0.05 cores, just before a report, and 0.01 in a later profile |
| A slot's check, note and results use the memory of the last, and its header is hashed once less | 68 allocations for a submission in place of 74. With the row above, primaries took 0.984 of their time, and all executors 0.999, in one pair of runs |
| A queue of reads judges each slot's age once | 3 look-ups for a read in place of 18 or more, with 8,192 waiting. `BenchmarkLongQueue` took 34 to 37 ms in place of 44 to 64, on a busy machine |

## In whole runs

The first two trims and the look without its limit, on a machine that ran nothing else, in turn. Its host was busy, and kept the processors waiting for the seconds in brackets. **These runs show no gain and no loss.**

| bundles' median, p99; executors' cores | without | with |
|---|---|---|
| `peak` for 18 s | 136, 483; 10.3 (148). 76, 173; 9.9 (40). 68, 131; 9.9 (23) | 74, 187; 10.0 (60). 73, 414; 10.2 (54). 58, 110; 9.8 (11) |
| `half-peak` for 8 s, right after each | 64, 153; 7.6. 33, 65; 9.1. 46, 78; 8.5 | 32, 54; 9.5. 39, 71; 9.0. 34, 167; 9.1 |

## The note

A note took 1.7 ms at the median, though the disk needs 0.16 for it. On this file system it is three requests: the block, the inode with its new time, and a flush. The kernel's workers finish them all on the one processor that has the disk's interrupt.
We guessed that this processor was the limit. A small program had 80 processes compute for 0.5 ms and then write a note, every 16 ms.

| two runs each | median, p90 in ms | µs of the process; of the kernel's workers |
|---|---|---|
| **a direct write with `RWF_DSYNC`, by `io_submit`, as built** | 1.3, 2.8; 1.3, 2.4 | 98; 40 |
| the same, and its thread asks for short turns | 1.0, 2.0; 1.2, 2.3 | 101; 48 |
| the thread itself waits for the write | 1.9, 2.8; 1.9, 3.0 | 166; 11 |
| the same with short turns | 1.3, 1.8; 1.5, 2.3 | 160; 10 |
| a write to the cache, and then an asynchronous `fdatasync`, with short turns | 1.5, 2.2; 1.5, 2.3 | 88; 83 |

Spreading the work over all processors gained nothing at the median, so the limit appears to be the disk's rate of requests. Nothing was changed.

Not built:

- **A lease,** which says durably that the next slots may be answered for, with the exact note only in the system's cache. After a power cut the executor could not show sequencers the last blocks that it had answered for. That is weaker.
- **Notes only when something is told.** Only 1 to 6% of a primary's slots have no outcome. A standby at rest writes a tenth of all notes, for an estimated 0.07 cores, but six kinds of waiter would have to ask for one.
- **The tail by direct writes,** for an estimated 0.06 cores.

## Wrong guesses

- **That collections, checkpoints or the tail make the last executor late.** Each beat has 0.6 collections among all executors, and one adds 1 ms to a result. The last to run a slot had met any of the three in 4% of the slots, and the last to answer in 7%.
  In a whole minute, on a busy machine, they met 10% of the results that came 15 ms after the median. Past the first 2 s, many of the worst were a stall of the disk, which held a dozen notes at once. Checkpoints do bunch, between 5 and 45 a second, since all chains begin together.
- **That caches are cold because executors move between processors.** Primaries that were held to one processor took 0.98 of their peers' time, and those held to four 0.96.

## What stands in the way

1. **The slice comes late.** With the checks out of the burst, a quiet chain runs its slot in 0.2 ms, but gets it after 1.2 ms at the median and 2.9 at the p90. Each sequencer writes to some 20 followers in turn, and they are not final at one moment.
2. **80 notes are 240 requests to one disk,** which takes 1.1 to 1.3 ms at the median and over 3 at the p90, even after the look.
3. **Cold caches.** The profile is flat, and each part takes two to three times its warm cost. Only fewer processes change that.
