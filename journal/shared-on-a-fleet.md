# Shared executors on separate machines

**The question.** 400 chains should take 250,000 small submissions a second on 400 cores, with a bundle p99 of 350 ms. One machine of 32 cores is out of processor time at a
fifth of that rate, and its links cost far less than a network's, so it cannot show what a bundle waits for at full size. With shared executors, which machine or
thread is then full first, and how far is the p99 from that of da203992 on the same machines?

The smallest fleet that answers it is the one of [the earlier runs](ten-times-peak.md), since the target is for that size.

## The first runs

The fleet had 388 cores: 7 x 6 for sequencers, 24 x 2 for storage in two groups, 15 x 6 for gateways, 21 x 8 for executors and 5 x 8 for generators. Its hosts were crowded, and
took up to 48% of some machines' time, among them a sequencer's. Each run had 2 million users, a ramp of 6 s and 14 s at the full rate, and passed every check. The code was that of "Load
a large state on several cores", which has the first shared executors and none of the later work on sequencers. Each row is one run, in this order.

| | valid bundles committed | bundles' median; p99, ms | gateways' loops busy | cores of executors |
|---|---|---|---|---|
| six groups of shared executors; the fleet's first load | 99.91% | 445; 1,318 | 31 to 51% | 50 |
| the same again | all but 2 | **383; 839** | 27 to 58% | 46 |
| da203992 | 92.7% | 532; none | 56 to 86% | 68 |
| a process for each executor | 93.0% | 414; none | 31 to 82% | 57 |

In the last two the busiest chain fell behind on machines that it shared with 50 other processes, and had work refused. The last also aborted 956 calls as `overtaken`.

| the second run: median; p99, ms | batching | storing | ordering | running | resolving | client |
|---|---|---|---|---|---|---|
| bundles | 27; 72 | 18; 64 | 83; 211 | 55; 361 | 140; 394 | 13; 143 |

**Nothing was full.** Sequencers' machines were 17 to 24% busy, gateways' 27 to 39%, and executors' 16 to 50%. The waits were these:

- **A third of the views were nullified,** 9 to 14 a second beside 21 slots, with every build. Sequencers on crowded hosts are taken for quiet and skipped. Ordering therefore took nearly two intervals.
- **The interval stayed at its longest,** 47 ms, and a bundle pays it five to eight times.
- **A sequencer's loop** was 37 to 51% busy, or about 20 ms for each slot, on one of six cores. A sixth of that cut and hashed slices, a quarter read links, and a ninth wrote to them.
- **The busiest chain answered 95 ms later than the others** in the median, though its thread of calls was 48% busy. Its checks, calls, root and note follow each other for 1,900 calls a slot.
