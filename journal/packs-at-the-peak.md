# What packs cost the peak, and shorter beats once more

**Problem.** At `peak` the bundles' p99 was that of 9e40df52, on 1.13 times its cores. The targets were 0.8 and 1.05. **Both are missed, and once packs are in full swing the peak is slower than with 9e40df52.**

**Method.** All figures are from 32 vCPUs (AMD EPYC), and times are in ms. The host often took whole cores for minutes. So variants took turns of a second within one run, and each got the submissions from the middle of its turns.
Only **calm** seconds count, in which the host took under half a core. "Typical p99" is the median of those seconds' own. A variant inherits the queues of the one before, and none of this is a ratio of whole runs.
The commit "Keep the switches that were tried at peak" has the switches and the scripts.

## Short runs hid the packs

A range lasts 16 s at the peak, and its pack is ordered about 30 s after that. So a run of 25 s has only the start of the first build, which gave [the estimate of 0.75 cores](where-the-time-goes.md). Time packs for 70 s, or with ranges of 256 slots.

| seconds of `peak` | what storage does | storage's cores: before | after | each second's p99: before | after |
|---|---|---|---|---|---|
| 0 to 15 | no pack | 1.2 | 1.2 | 76 to 83 | 78 to 82 |
| to about 30 | the first build | 3.0 | 2.9 | 79 to 89 | 81 to 108 |
| to about 45 | vouching, and the next build | 5.1 to 5.9 | 3.9 to 5.9 | 99 to 228, on a busy host | 106 to 162 |
| 2 s then | the first shelving | **10.2, 8.4** | no burst was seen | **1,403, and never** | |
| from then on | all three | 5.3 to 7.4, with ranges of 256 | 4.0 to 4.9 | 85 to 198 | 97 to 109 |

Each column is from one run, except where it says so. "After" has [less hashing, a quicker compressor and vouchers without drafts](packs.md), and the pacing below. The host stalled that run for 10 s, so its stages came later.
None of those changes was timed by itself. Before them, the whole minute took 70, 760 on 18.2 cores, while the host kept the processors waiting for 67 s.

**The burst.** Only the writing of a stripe was paced. All 12 members first copied theirs flat out, 1.35 GB together, from the 4 who had the draft. A batch needs 9 receipts, so it waited for one of those.
In the table's "after", copying took 8 s, writing 3 and reading back 1 (`packing/pace.go`).

| over that minute, before | cores |
|---|---|
| SHA-256, for all callers | 0.86 |
| writing drafts into fresh pages of the system's cache | 0.48 |
| sending and receiving, with batches' shards | 0.6 |
| compressing | 0.16 |
| reading shards | 0.05 |

**A stall remained.** A later run of 87 s met a calm host, and took 63, 1,128 on 17.6 cores. Many seconds with 4.3 to 5.6 cores in storage had a p99 of 77 to 90. But twice, 18 s apart, the log stalled for about 6 s while storage's cores fell.
That points at the one disk, and by the clock the stripes were being written. So copying now takes 3 s, and writing 8. [Three later runs](last-check-of-version-6.md#the-last-runs) had no such stall, but nor had five on another machine before that change. The other suspect is the release of a range's segments, about 2.9 GB at once,
on a file system that is mounted with `discard`. The disk's counters for each second would tell the two apart.

| typical p99 with packs, 10 to 17 calm seconds each | ranges of 256 | of 1,024 |
|---|---|---|
| **as it is** | 132 | 105 |
| storage keeps four processors | 111 | 88 |
| it keeps three, and checks chunks on the loop | 139 | |
| 7 chunks in flight, in place of 16 | 111 | |
| no longer beat on a crowded machine; the same with four processors | 132; 158 | 116 |

Four processors won two of three comparisons. A variant's seconds are not independent of the packs' stages, so nothing was taken.

**Without packs, little has grown.** In one profiled pair of 10 s on a calm host, 9e40df52 took 54, 84 on 14.2 cores, and thrifty trains 53, 77 on 14.7. Executors took 9.02 against 8.58. Of that, their tail is 0.10,
compressing their history 0.08, and Go's scheduler 0.08. `Bundles.Gap` is 0.05 of the sequencers. None was worth a change.

## Shorter beats lose

| thrifty, without packs | seconds | bundles' median, p90, p99 | typical p99 | transactions' p99 | cores |
|---|---|---|---|---|---|
| **16 ms** | 4 | 56, 73, 85 | 82 | 59 | 15.2 |
| 14 | 3 | 52, 68, 83 | 78 | 55 | 16.1 |
| 13 | 4 | 51, 67, 86 | 78 | 56 | 16.3 |
| 12 | 5 | 53, 67, 82 | 80 | 56 | 17.0 |
| whole trains at 16 | 4 | 56, 72, 91 | 90 | 71 | 20.4 |

So a millisecond off the beat no longer buys 3 off the p99. The gain ends at 14 ms, presumably since blocks then wait for the last reports. With packs, and two to five calm seconds each, the typical p99 was 121, 108, 115, 137 and 122 for 16, 14, 13, 12 and 11 ms.
At 13 ms it was 136 with hints, 222 when pushes of 4 entries were checked ahead, and 128 when storage did not gather batches. Lean trains had 200.

**Where a thrifty p99 comes from.** It needs no stragglers. Three bundles in ten have a deciding leg, and [take 67 ms on average](trains-at-peak.md#where-the-time-goes). Those that have just missed a seal take 8 more.

## The system's scheduler

These are whole runs of 8 s without packs, one each. The last column is how long the host kept the processors waiting.

| executors | bundles | cores | s |
|---|---|---|---|
| **as they are** | 57, 83 | 16.1 | 4 |
| each bound to one processor; to four | 56, 85; 56, 88 | 15.1; 15.7 | 3; 8 |
| kept off eight processors | 60, 104 | 16.0 | 8 |
| as batch jobs, which preempt nobody | 58, 85 | 16.1 | 6 |
| at `nice 5` | 66, 118 | 16.7 | 16 |
| without a tail | 66, 110 | 16.5 | 14 |

Binding saved a core and no time. It was left, since a node cannot know which processors its neighbours use.

## Half of the peak

| with packs | seconds | bundles' median, p90, p99 | typical p99 | transactions' p99 | cores |
|---|---|---|---|---|---|
| **by default** | 8; 12 | 48, 66, 76; 47, 64, 83 | 74; 69 | 52; 55 | 14.8; 15.0 |
| thrifty | 13 | 50, 65, 78 | 72 | 52 | 13.8 |
| thrifty, at 10 ms; at 8 | 6; 7 | 43, 56, 122; 43, 58, 74 | 62; 69 | 80; 49 | 16.4; 17.0 |
| lean | 6; 12 | 44, 80, 177; 43, 55, 73 | 73; 67 | 125; 55 | 17.6; 16.4 |
| whole | 6; 12 | 33, 41, 56; 33, 43, 57 | 49; 49 | 49; 58 | 18.5; 17.0 |

**Whole trains beat lean ones in both runs, for under a core.** So lean trains should probably go, and whole ones take their limits. That was not done: packs hold the machine near the limit for thrifty trains, so the default might
gain little, and the pairs that were to show it met a host that took a third of the processors. Time that first.

## Not built

**Packs that wait for a quiet machine.** That would hide their cost for a minute, and not lower it. A machine that is always busy would make none.

## Wrong guesses

- That the stall came from the system writing the drafts back after 30 s. That machine waits for 600.
- That pacing the copies would end the stall.
- That smaller packs would be cheaper, since they use the same pages of the cache again. Ranges of 256 slots were not.
