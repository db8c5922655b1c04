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

## An hour later

The second fleet had the same shape and other hosts, which again took up to 42% of some machines' time. The code was that of "Record a gateway at peak and past capacity". By then a batch that
missed its slot no longer made later ones miss theirs, followers left skipped sequencers, and a shared executor signed its reports together. Those were not timed one by one here. Each row
is one run, in this order, and passed every check.

| | valid bundles committed | median; p99, ms | ordering | resolving | views nullified a second |
|---|---|---|---|---|---|
| shared; the fleet's first load | 99.998% | 308; 609 | 60; 142 | 118; 293 | 2 |
| shared | all | 282; 626 | 51; 129 | 107; 311 | 6 |
| shared, with `slot_micros = 10000` | all | 274; 740 | 58; 130 | 101; 384 | 6 |
| da203992 | all | 294; 986 | 53; 155 | 102; 376 | 0.2 |
| a process for each executor | 97.5% | 267; none | 49; 106 | 93; 1,160 | 2 |
| shared, at 2 KB | all | 282; 555 | 57; 126 | 104; 271 | 3 |
| shared; five machines cut off for the last 3 s | all | 365; 771, and 827 in the worst 5 s | 73; 153 | 135; 420 | |
| shared; the power cut below | 71% | | | | |
| a process for each executor, again | all | 306; 602 | | | |

**The median has not moved from da203992's.** The p99 is shorter because gateways' loops are no longer full: 26 to 59% busy, and 17.5 cores for all fifteen. Shared executors took 43 cores, and separate ones 60,
but sharing did not shorten the wait. The targets of 350 and 500 ms are missed.

- **Shorter slots gained nothing.** Batching fell by 9 ms, and ordering and resolving stayed. So a round takes about 50 ms whatever the interval is, and the round must get shorter first.
- **A sequencer's loop still works some 18 ms for each slot,** on one core of six, and 6,000 reports a second pass through it. A block is built, sent, checked and cut into slices in turn.
- **The busiest chain is near its limit,** at 40,000 calls a second with its thread of calls half busy. It answers 60 to 85 ms later than the others. In two of three runs with separate
  processes, and in one of da203992's two, it fell behind for good. I suspect its machines' stolen time, and did not prove it.
- **I meant to cut the five machines off after 11 s, and was 6 s late.** So that row shows only how the fault begins, and not whether a chain later falls behind.

**The power cut.** After 13 s of load, all 67 machines of the network lost their power and their unsynced writes, and their nodes were started 2 s later. The log stood for 3.3 s. All 3,149,704 submissions that were
reported saved were read back, and no promise broke. A quarter of the run's submissions were refused, and 3,016 calls aborted as `overtaken` and 489 as `conflict`. Some valid bundles failed in every second to the end
of the load, 7 s later, so this does not show when the full rate returns.

**Next.** One report for all the chains of a shared executor would cut a block's reports from 290 to 20. After that the slices, and the serial path of the busiest chain.

## With a lighter loop

**The question.** A shared executor's reports now travel together, its slices come in one message, a turn's large writes share several threads, and slots stretch only for machines that are short of processor time.
On one machine that shortens the sequencer's serial work. Does a round on separate machines now fit a short slot, and what does a bundle then wait for? The fleet is the same as above.

The code was that of "Check a section of 256 entries or more in pieces". Hosts took 10 to 55% of the time of a quarter of the machines, among them a sequencer's. All valid bundles committed, and every check passed.

| bundles: median; p99, ms | final | generator | batching | storing | ordering | running | resolving | client | slots a second |
|---|---|---|---|---|---|---|---|---|---|
| first run | 211; 521 | 0; 129 | 16; 46 | 11; 37 | 41; 85 | 33; 138 | 73; 301 | 13; 118 | 26 |
| second run | 278; 594 | 0; 146 | 23; 62 | 16; 60 | 57; 112 | 36; 177 | 111; 268 | 11; 158 | 20 |

A block was final 11 and 16 ms after it arrived, but its reports came after 30 and 49. So the executors now set the round, and slots still stretched. A shared executor took 100 µs of processor time for each call.
The generators themselves sent 1% of the bundles over 129 ms late, which counts against the network.

A third run was void. My script emptied the machines while others still ran the last network with the same keys, so new sequencers took up the old log. It showed by accident that nodes asked without pause for batches that none had.

## With slots that do not stretch

**The question.** Stolen time no longer counts as load, a shared executor keeps its seats with one source, and the busiest chain's slots overlap. Do slots now stay short on that fleet, and is 16 ms
then better than 24, where a machine's tunnel has one thread? And why are the generators late?

The code was that of "Record what shortens a round, and what a slot costs a sequencer", with "Check a shared executor's pushes before their slot". A third of the machines lost 10 to 55% of their time to their hosts.
Each row is one run, in this order, and passed every check.

| bundles: median; p99, ms | committed | final | generator | batching | storing | ordering | running | resolving | client |
|---|---|---|---|---|---|---|---|---|---|
| default, while profiled; the fleet's first load | all | 258; 753 | 0; 258 | 15; 74 | 18; 97 | 55; 150 | 41; 272 | 82; 330 | 15; 286 |
| `slot_micros = 24000` | all | 207; 498 | 0; 24 | 15; 60 | 12; 74 | 44; 102 | 23; 152 | 76; 200 | 13; 83 |
| default | 96.5% | 210; none | 0; 528 | 11; 57 | 11; 68 | 40; 127 | 24; 236 | 75; 338 | 11; 471 |

- **The interval stayed at 16 ms** where I looked, but only 40 slots came in a second. A sequencer's loop still took 13 ms for each, and one sequencer's views were skipped.
- **The generators are late because their hosts take their time.** In the last run one lost half of it while it needed over half. So the p99 on such a fleet says more of its hosts than of the code, and the median is the better guide.
- **The median is about 210 ms,** where the earlier fleets gave 282 to 308 and da203992 had 294. Those were other hosts, and da203992 did not run on these.

## The last runs

**The question.** How does the final code stand to da203992 on the same machines, with shared executors and without, and at 2 KB? What is the worst 5 s when five machines are lost early in the load?
Does all saved data outlast a power cut, now that emptied and restarted nodes catch up differently? One machine cannot carry this rate, and the fleet is again that of the target.

The code was that of "Never answer the call that a test of buckets gives up". I set all clocks by the first machine's, from which they had differed by up to 64 ms. In the first run, the only one
in which I looked, hosts took 10 to 47% of the time of 31 of the network's 67 machines. Each row is one run, in this order, and passed every check.

| bundles: median; p99, ms | committed | final | batching | storing | ordering | running | resolving | client |
|---|---|---|---|---|---|---|---|---|
| shared; the fleet's first load | all | 245; 668 | 14; 53 | 14; 67 | 50; 218 | 47; 270 | 88; 406 | 6; 82 |
| da203992 | 96.0% | 319; none | 26; 69 | 18; 85 | 45; 135 | 49; 912 | 120; 1,646 | 12; 1,375 |
| shared | all | 192; 422 | 11; 43 | 10; 48 | 41; 126 | 33; 168 | 70; 192 | 7; 71 |
| a process for each executor | all | 292; 919 | 16; 57 | 15; 48 | 54; 184 | 50; 430 | 113; 514 | 8; 95 |
| shared, at 2 KB | 99.98% | 248; 1,324 | 14; 118 | 20; 205 | 55; 511 | 46; 551 | 90; 711 | 8; 184 |
| shared | 99.998% | 225; 1,264 | 12; 56 | 12; 58 | 42; 512 | 48; 489 | 86; 783 | 8; 150 |
| shared, 30 s; five machines cut off from 11.5 s on | all | 167; 440 | 10; 34 | 10; 24 | 35; 118 | 28; 152 | 61; 180 | 5; 42 |

- **The targets of 350 and 500 ms are missed.** The two runs over a second had their worst seconds just after the ramp, from 6 to 13 s, when the log once stood for 0.3 to 0.4 s. I did not find out whether the hosts or the code caused that.
- **Losing five machines cost nothing that I could see.** The worst 5 s had a p99 of 543, and the slowest bundles came before the fault. After it no bundle took over 470 ms.

**The power cut.** From 12 s into a load of 30 s, the storage machines, sequencers, executors and gateways lost their power in turn, within 3 s. All were started 1.6 s after the last. The log stood for 5.1 s.
All 4,062,906 submissions that were reported saved were read back, and no promise broke. **But the full rate did not return in the 13 s that were left.** 1.3 million submissions were refused as `chain_lagging`,
16,308 aborted as `timeout` and 4,550 as `overtaken`. My guess is that executors replay from their last checkpoints while the full load goes on. I did not trace it.
