# Trains on separate machines

**The question.** [Trains](trains.md) had run only on one machine, where links take microseconds and all nodes share a clock. Do they hold on separate ones, and where does a bundle's time go there, at the peak and at ten times its rate?
One machine of 32 cores is full at a third of that rate. And how soon does the full rate return after every machine has lost its power? [A hundred sequencers](large-committees.md#a-hundred-on-separate-machines) had a fleet of their own.

**Method.** Each run had a ramp of 5 s and 12 s at the full rate, which the figures are of. A build with probes noted when each batch and slot passed each process, and each clock was compared with one machine's before each run. Every run that is listed passed every check,
but looked up only a few aborted bundles, and read saved data back for 1 s. The machines were virtual, 2.5 ms apart, and sent through a tunnel. Their hosts took time from them, more as the load grew and from other machines each minute.
So each row is one draw, and only large differences mean anything.

| fleet | sequencers | storage | gateways | executors | nodes' cores | generators |
|---|---|---|---|---|---|---|
| A | 7 x 4 cores | 12 x 2 | 12 x 5 | 12 x 8 | 208 | 5 x 8 |
| B | 7 x 3 | 12 x 2 | 16 x 4 | 12 x 8 for shared primaries, 3 x 6 for their standbys, and 27 cores on 5 for the two busiest chains | 250 | 5 x 8 |

`peak` used four of the gateways, and a process for each executor. `small-ten-times` had shared executors in six groups.

## The limit

| part, ms | `peak` | ten times | how it is counted |
|---|---|---|---|
| the way | 19 | 19 | A bundle with a deciding leg needs 13 messages of 1.25 ms and 2 syncs of 1.3 in a row |
| the wait for a seal | 2 | 4 | Half of the shortest beat that the gateways' loops could carry, estimated as 4 and 8 ms |
| serial work | 2 | 15 | For each ms of a beat, building and checking a block take 0.3 ms, and the busiest chain's calls 0.5. A bundle meets three and two of those |
| **all** | **23** | **38** | |

## First table: the peak

| fleet A; median, p99 in ms | bundles | transactions | batching | storing | ordering | running | resolving | client | cores |
|---|---|---|---|---|---|---|---|---|---|
| trains, with clocks 80 ms apart | 99, 182 | 90, 160 | 10, 29 | 17, 48 | 45, 81 | 7, 31 | 7, 46 | 7, 25 | 24 |
| trains | **100, 167**: 7 times the limit | 88, 140 | 9, 22 | 13, 31 | 43, 78 | 8, 47 | 14, 64 | 6, 24 | 25 |
| 9e40df52 | 77, 126 | 52, 81 | 9, 19 | 10, 19 | 17, 33 | 7, 42 | 22, 45 | 5, 15 | 19 |

These are the second run's phases, in ms from the proposal of a block with batches, for the typical block and the slowest 1%. With under ten machines, 90% is all but one.

| phase | machines | half done | 90% done | all done | most often last, and what its host took |
|---|---|---|---|---|---|
| sealed | 4 | -12, -3 | -12, -3 | -8, -2 | none stands out |
| receipts signed | 12 | -1, 9 | 1, 13 | 3, 17 | one in 25%, for its link |
| certified | 4 | 1, 10 | 1, 10 | 5, 23 | none stands out |
| proposal received | 6 | 2, 6 | 3, 7 | 3, 19 | one in 50%; 9% |
| reports sent | 12 | 12, 61 | 24, 67 | 34, 79 | two in 78%; 47 and 48% |
| final | 7 | 30, 44 | 31, 44 | 33, 90 | one in 44%; 9% |
| gateways have the slot | 4 | 34, 50 | 34, 50 | 37, 52 | one in 42%; 12% |
| gateways have the exchange's results | 4 | 42, 542 | 41, 65 | 46, 562 | none stands out. The slowest 1% are answers to copies |

| % of a machine's time: median, most | computing | sending: kernel and tunnel | waiting for the disk | taken by the host | idle | the busiest loop |
|---|---|---|---|---|---|---|
| sequencers | 7, 8 | 20, 21 | 1, 2 | 5, 11 | 66 | 32, 36 |
| storage | 4, 5 | 15, 17 | 8, 9 | 3, 5 | 70 | 9, 10 |
| gateways | 17, 18 | 31, 31 | 0 | 12, 14 | 47 | 56, 61 |
| executors | 14, 16 | 13, 18 | 2, 3 | 16, 48 | 55 | 14, 32 |

**Machines mostly waited, and trains were slower than the fixed beat.** Executors had time to spare, so trains were whole. Nearly each had four blocks, of 7 to 11 ms each, and one vote at its end. It held the next batches back,
so one left every 31 ms under a beat of 16. A batch waited 15 ms for the train before, and 30 for its own. A lone block is final after 9. Clocks that differed did no harm.

## First table: ten times the peak

| bundles: median, p99 in ms | refused | final | batching | storing | ordering | running | resolving | ms between blocks | hosts took over 20% of |
|---|---|---|---|---|---|---|---|---|---|
| A | 12%; 10% | 1,258; 1,450 | 54 | 60 | 103 | 140 | 311 | 74; 63 | 5 machines |
| B, with the first three fixes below | 5%; 3% | 749; 878 | 15 | 20 | 91 | 50 | 305 | 35 | 12 |
| B, and the lag is told | 1.6% | 513 | 13 | 16 | 57 | 38 | 142 | 31 | 9 |
| the same, `slot_micros = 24000` | 89 calls | **295, 943**: 25 times the limit | 16, 64 | 15, 91 | 65, 179 | 36, 367 | 112, 632 | 42 | 9 |
| the same, 32,000 | none, but 1.3% unsent | 379 | 19, 57 | 24, 78 | 67, 157 | 38, 279 | 137, 418 | 51 | 16 |

9e40df52 filled fleet A just as far, and its checks did not end within 90 s. `peak` on fleet B had 101, 184. These are the phases of the run at 24 ms:

| phase | machines | half done | 90% done | all done | most often last, and what its host took |
|---|---|---|---|---|---|
| sealed | 16 | -34, -22 | -26, -16 | -23, -15 | none stands out |
| receipts signed | 12 | -15, -7 | -11, 11 | -7, 148 | two in 58%; 15 and 25% |
| certified | 16 | -22, -10 | -12, -6 | -10, -4 | none stands out |
| proposal received | 6 | 6, 25 | 8, 26 | 11, 36 | one in 51%; 24% |
| first votes sent | 7 | 14, 44 | 20, 56 | 30, 72 | the same |
| final | 7 | 25, 72 | 26, 74 | 32, 379 | the same |
| executors have the slot | 20 | 27, 75 | 32, 77 | 37, 79 | three in 53%; two of them 35 and 40% |
| their last reports sent | 20 | 43, 161 | 80, 647 | 138, 670 | one in 21%; 35%. Then standbys that had taken over |
| the exchange has a report at a sequencer | 1 | | | 66, 156 | it runs 1,800 calls in a row |
| the next proposal | 1 | | | 42, 93 | |

| % of a machine's time: median, most | computing | sending: kernel and tunnel | waiting for the disk | taken by the host | idle | the busiest loop |
|---|---|---|---|---|---|---|
| sequencers | 10, 10 | 22, 23 | 1, 1 | 10, 24 | 56 | 46, 49 |
| storage | 13, 17 | 24, 30 | 5, 6 | 4, 25 | 54 | 33, 43 |
| gateways | 23, 34 | 27, 33 | 0 | 11, 28 | 39 | 57, 79 |
| executors | 32, 50 | 11, 25 | 2, 3 | 5, 40 | 49 | 29, 68 |

- **A round of verdicts takes two blocks.** Reports leave 43 ms after their block, just as the next one does. So a bundle pays 83 ms for each round, and the exchange's for three.
- **Blocks come 9/8 of a beat and 13 ms apart.** Among 16 gateways and 300 chains one is always late, so each leader waits its longest. It counts from when it has checked the parent, and then builds for 6 ms.
- **The long tail is the executors' hosts.** From 90% to the last machine is 58 ms. A bundle needs two replicas of each of its chains in each round, so it nearly always meets a slow one.
- **Fleet A was full.** Its executors were 80% busy, a third of that with signatures, and its gateways' loops 90%.

## What fed itself

| what, and how it was found | the change | its own gain |
|---|---|---|
| The busiest chain looked through all waiting reads in each turn, also those of callers in debt: over half of its loop's profile | They are passed over | not timed by itself |
| Each turn of a sequencer drafted a trial block while it waited: 22% of its profile | A yes stands until the next slot | 1.3% of the profile |
| Followers changed their source 2,800 times a second. A shared executor's seats chased whichever sequencer was first with each slot | They gather at the oldest source that keeps up | none by itself: see below |
| The beat stayed 16 ms while blocks came every 35, since no machine was 60% busy. Followers took each gap for a fault: 8,300 moves a second | Sequencers tell how far trains lag, and that counts as stretch. A source that wins the race after a silence is not blamed | 3,900 moves, and the third row above |
| Gateways polled 25,000 times a second for outcomes that were only late | Their pauses count the lag too | 11,600 polls, on other hosts |
| A seat whose batch or verdict was late left its source, though that served its neighbours | It asks once instead | none shown: sources were still told to stop 3,900 times a second, on worse hosts. A probe counted 1,200 new subscriptions, half of them after a silence |

**Wrong guesses.** That the chase was the cause of the moves. Three causes are mended, and seats still move whenever the log pauses or a sequencer is skipped. And that serving followers holds up votes. The feed is 5% of a sequencer's profile at ten times the peak, so [it has no loop of its own](feed-and-voter.md), and there are no relays.

**Not built: an order within a shared executor's round,** with the chains that owe verdicts first and a worker for a busy one. A process sends its first report 3 ms after a slot and its last after 16, most of which is
its busiest chain's own calls. A round already goes on without a seat after 2 ms. At this rate most of the work is in chains that owe verdicts. So it could save a few ms of a round's 83. Running ahead would save 20, and with that a whole block.

## The power cut

Fleet B had `slot_micros = 32000` and the lag. After 9 s all 55 machines lost their power within 1.6 s, and were started 0.4 to 1.5 s later. No promise broke, and 195,325 of the 6.8 million saved submissions were read back.

| s after the start | 1.4 to 2.7 | 3.5 | 5 | 7 | 11 | 15 | 23 |
|---|---|---|---|---|---|---|---|
| | sequencers and gateways ready | first outcomes | the full rate is final | 22% refused | 13% | 9% | 1% |

The machines of shared executors said that all their chains were ready only after 15 to 45 s. Refusals were for lagging chains and full gateways. The standbys' machines were the busiest, at 75%. **The target of 5 s is missed.**

## Second table: after the changes

**The question.** Batches now have their own vote under load, and the fixes above are in. Is the peak still slower than with 9e40df52, and does ten times the peak now hold with the defaults? The fleet had B's shape, on other hosts.

| `peak`, in this order; median, p99 in ms | bundles | transactions | storing | ordering | resolving | cores | hosts took over 20% of |
|---|---|---|---|---|---|---|---|
| now | 88, 306 | 60, 290 | 12, 28 | 19, 53 | 23, 90 | over 21 | 11 machines, and 65% of a generator |
| 9e40df52 | 68, 171 | 46, 140 | 9, 20 | 14, 31 | 19, 50 | over 16 | 5, and 60% of it |
| now | 62, 345 | 47, 316 | 10, 26 | 14, 36 | 15, 44 | 24 | 9, and 51% of it |
| 9e40df52, without that generator | 83, 181 | 55, 141 | 12, 43 | 20, 66 | 20, 63 | 17 | 5 |
| now, likewise | 88, 177 | 68, 140 | 15, 38 | 27, 59 | 20, 61 | 23 | 9 |
| 9e40df52, likewise | 90, 183 | 57, 129 | 10, 30 | 20, 46 | 31, 94 | 18 | 6 |

**The two are now level within the noise, and trains take a third more cores.** Ordering fell from 43 ms to 14 to 27. In the first run a block with batches was final after 11 ms at half of the sequencers, 12 at 90% and 16 at the last,
where it had been 30, 31 and 33. The two long tails came with the slow generator, which sent 1% over 78 ms late. The release bore that generator better in its one run with it, and why was not traced.

| ten times | unsent | refused | bundles' median | ordering | resolving | ms between blocks | cores | hosts took over 20% of |
|---|---|---|---|---|---|---|---|---|
| defaults | 15% | 1.5% | 742 | 66 | 211 | 32 | 83 | 16 machines; 9 of them executors' |
| `slot_micros = 24000` | 15% | 4.6% | 1,108 | 86 | 285 | 44 | | 18; 4 of them sequencers' |
| the same at 2 KB, with two storage groups | 17% | 4.2% | 1,086 | 52 | 159 | | | 14 |

The generator whose host took two thirds of its time left that much unsent, so these runs did not offer the full rate. With the defaults, the executors' last reports left 63 ms after the proposal on half of the machines,
529 on 90% and 639 on the last. The last were the standbys' machines, which had taken over from slow primaries.

## What stands in the way

**Every target at ten times the peak is missed.** The best run had 295, 943, where 130 and 1.5 times the peak's p99 were wanted. [Earlier runs](shared-on-a-fleet.md#the-last-runs) had 192, 422 with 348 cores, and no run here shows whether the code or the fleet makes that difference.

- **Hosts.** A quarter of the machines lost 20 to 70% of their time at this load, and fewer at the peak's. A chain whose primaries both lose half falls behind, whatever the protocol does.
- **The standbys had too little.** Giving the primaries 8 cores left them 3. That suits a standby at rest, and fails just when it is needed. 250 such cores do not hold three replicas at under half of their time.
- **Two blocks for each round of verdicts.** On calm hosts that alone makes a bundle with a deciding leg take about 200 ms (estimated). Shared executors would have to run ahead, which needs a way to end a call that loops.
