# Trains at the peak: where the time goes, and what did not shorten it

**Problem.** [Trains](trains.md) are thrifty at `peak`, where they gave the p99 of the fixed beat on more cores. The target was 0.8 times that p99 on 1.05 times the cores. **It is missed.**

**Method.** A build of its own noted each seal, store, receipt, proposal, vote, slice and result. Hosts were mostly busy, so later runs let the variants take turns within one run, for half a second each.
That cancels slow changes of the host, but a variant inherits the queues and the beat of the one before. The commit "Keep the tracing and the variants that were tried at peak" has the patch.
All figures are from 32 vCPUs, and from one run unless they say otherwise.

## Where the time goes

These are means in ms for bundles with a deciding leg, on a calm host.

| | in the client | until the seal | until the proposal | further blocks | until the gateway has the outcome | way back | all bundles' median, p99 | transactions | cores |
|---|---|---|---|---|---|---|---|---|---|
| thrifty | 1.0 | 9.7 | 10.7 | 32.0 | 11.8 | 2.1 | 54, 87 | 35, 58 | 14.8 |
| whole | 0.5 | 9.1 | 5.9 | 12.0 | 13.1 | 2.1 | 41, 67 | 41, 63 | 18.2 |

So whole trains can reach 0.8 times the p99, on 1.23 times the cores. A thrifty train cannot: the wait for a seal and two further beats are up to 48 ms, and the other steps 25.
If no step queued, those would take about 14 (estimated), which leaves a floor of 62 ms with no noise at all.

A batch is sealed 1.2 ms after its time (3.7 at the p90), coded at 2.1, and certified at 8.5 (10.8). With the data in memory that is 7.5, so the disk is the smaller part. The gateway's loop is 70 to 90% busy
in the first 5 ms of a beat, since the last block arrives just then. A block waits for the slowest of four gateways.

## What was changed

| change | how it was found | its own gain |
|---|---|---|
| The gap after a block is worked out once, and not twice in every turn | 13% of the sequencers' profile with 9 chains | Sequencers at `peak` took 1.72 to 1.86 cores, against 2.06 to 2.25 on another machine. That is 1.12 times the release's, against 1.26. Three runs each, with other commits in between |
| A trial block stops at its first item | 8% of that profile | 3% of it afterwards. Not timed by itself |
| A crowded beat is three times as long as a block takes to be final, and not twice. It moves by a quarter of an interval | The last results come at 11.4 ms (p90) when a block is final at 3.7, and at 27 when it is at 7 to 8 | See below |
| [One gateway for a signer whose bundles wait](one-gateway-for-a-signer.md) | The trace | A third as many bundles wait |

On a crowded machine, blocks wait for the last reports, so a beat that is too short gains nothing:

| `peak` on a crowded host, beat in ms | time between blocks | bundles' median, p99 | cores |
|---|---|---|---|
| 16 | 20.4 | 102, 253 | 19.4 |
| 20 | 24.3 | 100, 241 | 18.1 |
| 24 | 26 | 102, 274 | 16.8 |

`full-small` had finalized 0.93 times the release's rate in two single pairs. With the longer beat it finalized 77,400, 74,400 and 82,900 a second, in turn with 78,100, 79,300 and 81,400. That is 0.98, and before the first change above.
Neither build carried that whole load. `full-large` finalized 56,900 against 54,900, in one pair before these changes.

## In turn with 9e40df52

Runs of 6 to 11 s, with all the changes. The host kept the processors waiting for 50, 31 and 8 s in the release's runs, and for 59, 15 and 3 s in the others.

| | 9e40df52 | now | ratio of medians | wanted |
|---|---|---|---|---|
| `light`: bundles' p99 | 34, 31, 27 | 17, 15, 14 | 0.48 | 0.6 |
| `half-peak`: bundles' p99 | 73, 74, 72 | 321, 68, 55 | 0.93 | 0.7: **missed** |
| transactions' p99 | 45, 44, 43 | 264, 53, 48 | 1.20 | 1.1: **missed** |
| cores | 10.4, 10.3, 10.1 | 12.9, 13.3, 12.3 | 1.24 | |
| `peak`: bundles' p99 | 122, 95, 86 | 126, 108, 84 | 1.14 | 0.8: **missed** |
| transactions' p99 | 79, 62, 56 | 91, 78, 62 | 1.26 | 1.1: **missed** |
| reads' p99 | 45, 39, 36 | 41, 37, 33 | 0.95 | 1.1 |
| cores | 14.9, 14.9, 14.3 | 16.0, 15.7, 15.1 | 1.05 | 1.05 |

Three pairs just before, without the first change, had 100, 126 and 85 at `peak` against 92, 118 and 102, which is 0.98. So the p99 is level within the noise, and not shown to be as good. The 321 was not traced.
A load begins with whole trains, until the executors next judge their machines. That weighs more in runs as short as these.

A last series at `peak` met a very busy host, which kept the processors waiting for 39 to 189 s in each run of the release, and for 41 to 220 s on average in the others. So it compares little, but it points at the executors' tail.

| | bundles' p99 | wakeups for each submission |
|---|---|---|
| 9e40df52 | 379, 946, 237 | 1.90, 1.89, 1.92 |
| now | 1,391, never (41% committed), 682 | 2.07, 2.80, 2.13 |
| with every call routed by its chain | never (97% committed), 771, 160 | 2.14, 2.04, 2.10 |
| now, with no tail written | 119, 402, 131 | 2.04, 1.92, 1.93 |

## What lost

| | result |
|---|---|
| Only the chains that feed a deciding leg run ahead, and the decision goes with the next train | With a beat of 20 ms: 59, 88 on 15.6 cores. Bundles with a deciding leg gained 6 ms at the median, and nothing at the p99 |
| Two blocks in a train, with every voting chain ahead | With a beat of 20 ms: 48, 80 on 16.4 cores |
| Opening a thrifty train with verdicts, once more | That block came 13 ms after its parent, and held up the batches. It would have to be in time in 97 beats of 100 to move the p99 |
| Hints in thrifty trains, with no wait for reports | The proposal left 4 ms sooner, but reports missed it. Further blocks took 42 ms, against 36 without the hints |
| A shorter wait for batches, and none for reports | 127, 344 against 102, 253 on a crowded host. The waits stay |
| A beat of 12 ms | 53, 90 on 17.2 cores |
| Checking, coding and sending a batch in one turn | It was coded 0.2 ms sooner at most. Its lateness comes from the turn before |
| An earlier check of signatures; no gathering in storage; four processors for a gateway; two for sequencers and storage; reading links every 0.3 ms | None could be told from the noise. Four processors cost the gateways 0.5 cores |

## Wrong guesses

- That the client's wait was the tail's main cause. It is about 4 ms of it.
- That a profile would show where whole trains spend their further cores. It is flat: the calls run twice, and every stage runs for 3.6 slots in a beat.

## What remains

- Letting the note that was written ahead stand for the final one was not built. Nothing is signed ahead under load, so there it would save nothing. A train's slices already share one write and one check of their proof, though each carries it.
- Whole trains must become 15% cheaper to run at the peak. No single cause of that size was found.
- Executors take about 0.6 cores more than the release's, and all nodes wake 13% more often. The [tail](return-from-a-crash.md) is the first suspect, since each of its steps blocks a thread.
- Whole trains suffer more from a busy host than the fixed beat, also at half of the peak. What multiplies a host's pauses was not isolated: every step waits for the slowest of several nodes, and all steps grew alike.
- A slow machine can leave `half-peak` thrifty, at 55, 105. The thresholds for spare time have won no paired runs.
