# What a whole kind of an executor's work is worth

**Problem.** At `peak` the 120 executors take 8.6 of 14.3 cores, and should give up 1.5. [Two](after-the-note.md) [rounds](huge-pages.md) of trimming had gained little, so I looked for whole kinds of work to remove.
I found none that is both safe and large. The target is **missed**.

## Counts for each slot

Times are of `peak` on an AMD EPYC of 32 cores whose host was busy, with the switches below on half of the time. The other counts are from a trace of one second of a quiet chain's system calls, on another machine.

| | calls | a primary, µs | the standby, µs | a primary's sleeps | the standby's |
|---|---|---|---|---|---|
| the quietest chain | 2.5 | 790 | 230 | 2.5 | 1.1 |
| the eighth | 12 | 1,620 | 480 | 2.9 | 1.2 |
| the busiest | 100 | 7,900 | 3,270 | 9.5 | 3.9 |

So a primary pays about 83 µs a call and 580 µs a slot. All executors together allocate 33 KB for a submission, in 67 pieces.

| a quiet primary | has | needs |
|---|---|---|
| sleeps | 3 | 2: for the slice and for the note |
| reads; writes, with that to the note's thread | 2.5; 3.5 | the same, but for that one |
| all system calls | 25 | about 10. Twelve are `epoll_pwait`, at 2 µs each |
| signatures made | 1.5 | 1 |
| nodes' signatures checked | none, but 5 MACs | the same |
| notes | 1 | 1 |

## Method

Whole runs differ by more than these changes do. So each executor drew its switches anew every 32 slots, and logged its CPU time. A chain's two primaries do the same work, so a regression of their difference gives each switch's
effect, to about 0.5% in one run of 20 s. The code is in "Keep the prototypes of a late tree and of other orders around the note".

| switch | a primary's CPU time | verdict |
|---|---|---|
| no note at all | -8.0%, -9.9% | unsafe, and only a bound |
| `io_submit` on the loop | -2.0%, -1.9% | a frozen disk would freeze the node. An earlier figure was -4.6% |
| the tree once in 32 slots | -1.9%, -2.8%; a standby -14%, -16% | left, see below |
| queries on the loop | -1.3%, -0.4% | within the noise, and no query could be cut off |
| results cut and signed before the note is done | -1.1% | left: every answer would need a second gate, and the note ended 0.2 ms later |
| the note's thread is woken after the report has left; after the last turn | +0.7%; +0.3% | no gain. I had seen it preempt the loop, and expected quicker reports too |
| results on the link that brings the pushes, so that they carry its acknowledgements | -0.1% | no gain here. The gateways' side was not measured |

The first four rows are two runs of `peak`. The others are one run of 20 equal, quiet chains on eight cores of an Intel Xeon.

**The tree** would save 0.39 cores, which is under 3% of the network. The chain's digest already covers every write, so equal roots would still show equal states. But a key could then be proven at an exact slot
only with all writes since the last tree, which is a megabyte or so on the busiest chain. A snapshot would need the old values too, and 3% of that chain's slots would wait for 32 slots' hashing, which is inside the p99.

**One signature for a report and its slot's results** is worth 1.2% by the profile, and would make the report wait for the root. It was not built.

## Taken

| change | gain |
|---|---|
| A chain whose calls keep coming saves after 200 ms of effort, and not 50. So a quiet one saves every 9 to 12 s, and not every 3 | about 1% by the profile; not timed by itself |
| Reads that were asked ahead run while their slot's note is written | They were a part of the 0.3 to 0.6 ms between the note and the outcomes; not timed by itself |

Two pairs of runs of `peak`, without and with these and [the busy chain's changes](late-reports.md), had 9.2 and 10.0 cores of executors against 9.3 and 9.2. The host was busy, so that shows no gain. In the calmest run the
busiest chain's outcomes left 6.4 ms after its slice came, of which 3.8 were the wait for the note, on a disk that all nodes share.

At first that effort held for all chains. One that had gone idle then kept an old snapshot for up to 12 s, and a wiped replica that could not reach storage was not ready in time.

## Memory

Huge pages had seemed to cost 2.3 GB. But the benchmark adds up resident sizes, and each of 143 processes now counts the same 37 MB of the program, of which 30 are in huge pages. That is 5.3 of the 14.4 GB, and exists
once. A quiet executor's own memory is 30 to 39 MB. I did not measure how much of the program was counted before.
