# Why a chain that was half busy fell behind for good

**Problem.** On [a fleet](shared-on-a-fleet.md), the busiest chain took 40,000 calls a second with its thread of calls half busy. Yet it answered 60 to 85 ms later than the others, and sometimes never caught up.

**Wrong guess.** I expected checks, calls, root and note, one after another, to add up to that. On an idle machine they took 23 ms for 1,900 calls: 0.8 of waiting for checks, 13.6 of calls, 3.0 of hashing and
writing, 4.7 for the root with the note beside it, and 1.2 to send.

**The cause.** When an exchange's report misses the next block, its deciding legs stay on the stack, and nearly every order of the next slot is stacked on them. Those orders are final a slot later. Each is also kept,
hashed with its page of the book, and taken up again when it has left the cache. That doubled the time of a slot, so the next report was late too. Half busy was therefore the chain's limit.

## What was changed

`BenchmarkBusySlot` runs such slots. These are its ms until the report, with reports one slot late, in four rounds in turn on eight cores of a noisy machine. In another run the old code took 12.0 with timely reports, and 24.4 with late ones.

| each row includes those above | rounds | mean |
|---|---|---|
| before | 27.0, 20.6, 19.1, 25.0 | 22.9 |
| items and outcomes are hashed on all processors | 16.2, 24.0, 16.7, 22.9 | 20.0 |
| stacked and spare items are prefetched in groups | 15.3, 19.0, 13.8, 21.9 | 17.5 |
| the table of cells is kept a quarter full | 14.4, 15.2, 13.3, 17.8 | 15.2 |

A late slot now takes 1.3 times a timely one. The root went from about 4 ms to 2.9, since its leaves and its record are made in parallel too. Sections are checked in pieces from 256 entries on, and not 512.

| all of that, on an idle machine of 32 cores; one run each, in turn | before | after |
|---|---|---|
| 70,000 a second, nine tenths on one exchange, in slots of 32 ms: valid bundles committed; their median | 70.5%; 1,266 ms | all; 213 ms |
| the same in slots of 16 ms | 90.2%; 945 | 98.7%; 864 |
| `full-small` cut to 10 s: committed; transactions' p99 | 93.7%; 3,436 | all; 497 |

While it was behind, that thread still stood for a sixth of the time, between slots. The next slot now starts in the turn that ends the last, and a checkpoint copies the stack into memory of the right size. Neither was timed by itself.

| not taken | why |
|---|---|
| prefetching the final values of stacked writes | 1 to 2%, within the noise |
| deciding legs run first in a slot, and report at once | Not built. Every order would then be stacked |
| the replica adopts [a fork's](running-ahead.md) run, so that calls hide behind consensus and run once | Not built. It needs a fork that runs beside the events, and a new one for each slot. It is the largest step left, since the calls themselves have a flat profile |

## A shared executor's reports

On a fleet, reports came 19 ms after their slot was final (I did not measure that). A process with 66 chains checked all small pushes only when their slot came, and added one worker every 2 ms.
[Early checks and several workers](shared-executors.md#on-32-cores) had been tried, and cost a core under light loads. Now both go by the entries that pushes announce, so a light load gets neither.

| 66 chains at 11,000 a second in slots of 60 ms, all nodes on eight cores; two runs in turn | before | after |
|---|---|---|
| the stage "running", median in ms | 13.5, 12.9 | 8.4, 8.6 |
| the stage "ordering" | 6.6, 9.5 | 11.2, 11.2 |
| bundles' p99 | 208, 211 | 209, 258 |
| cores of executors | 2.01, 1.92 | 2.00, 2.03 |

So on eight cores it gained nothing in all, probably since the checks then take the sequencers' cores. On 32 cores, one run each in turn, without and with all the changes of this entry:

| | without | with |
|---|---|---|
| 66 chains at 36,000 a second in slots of 32 ms: "running", median | 15.1 | 9.8 |
| its bundles' median; p99 | 91; 137 | 87; 146 |
| its executors' cores | 6.4 | 6.8 |
| `many-chains` cut to 12 s: p99 at 25,000; at 50,000 | 149; 341 | 126; 239 |
| its executors' cores | 12.3 | 12.7 |

The host took two to five times as much time from the runs without, so the p99s prove little. The further turns cost 3 to 6% of the executors' time. It stays, since a report that misses its block costs a whole slot.
