# When a slot comes

**Problem.** About half of the CPU at peak is paid once a slot, whatever the slot holds: 120 executors wake, sign and
answer. Latency wants short slots and CPU wants long ones. And whatever misses a block by a moment waits a whole
interval, which a bundle with a deciding leg can do three times. At 16 ms its p99 held about two such misses.

All figures are `peak.toml` cut to 8 to 15 s, on a virtual machine with 32 vCPUs whose host was busy. Only those in one
table were taken in turn.

## The interval

With the grace described below, three runs each, in mixed order:

| least interval | bundle p99 (ms) | hot bundle p99 | saved p99 | cores | 100 idle chains: cores, slowest bundle |
|---|---|---|---|---|---|
| 12 ms | 90, 161, 93 | 99, 174, 102 | 48, 87, 50 | 21.6 | 1.87, 43 ms |
| 14 ms | 89, 87, 88 | 100, 97, 103 | 48, 49, 49 | 20.6 | |
| **16 ms** | 81, 82, 85 | 87, 88, 95 | 46, 47, 49 | 19.3 | 1.71, 54 ms |
| 16 ms without grace | 93, 92, 106 | 102, 97, 122 | 52, 52, 57 | 19.0 | |

The idle figures are one run each, from before the grace. An earlier run at 20 ms saved 1.4 cores and had a p99 of 179 ms
against 136 and 170. At 10 ms the first version could not carry the load at all. We had guessed that a shorter interval
would win once the machine had room. It does not: a report needs about 13 ms to get from one proposal to the next leader.

## Where the time goes

Probes in a build of their own gave these times after a slot was due (p50 / p99, ms): proposal received 1.1 / 4.6, own
vote on disk 3.3 / 7.1, notarized 4.1 / 8.6, final 6.6 / 10.6, slice at the exchange 8.2 / 14.4, its report sent
10.2 / 19.1, relayed to the next leader 13.3 / 21.2. So the next proposal, at 16, cut through the tail.

They also showed that a certificate waited 10.5 ms for its proposal. A gateway seals so early that 99% of its batches are
in time, and that margin cost every batch. A smaller one would not have helped the p99, which would have traded margin for
misses (worked out, not measured).

**Grace** removes the trade. A leader waits up to 6 ms (commit `63e5202`) for a gateway that had a batch in each of the last four slots, for
a report that has one signature of two, and until 7 ms after its parent became final. The block keeps its time. Gateways
learnt where the edge was, until [that proved unstable](beat.md). The ordering stage's p50 fell from 13-17 ms to 6. A liar can use the
grace to shift all slots by 6 ms, and no more.

## Fixed against adaptive

The interval follows three times the median round of votes, between one and three times the least. Gateways and followers
follow the gaps that they see. The fixed variant is the same code with `wire.MaxStretch = 1`; commit `dbdc7eb` is the last
without the mechanism.

| machine | fixed | adaptive |
|---|---|---|
| with room, bundle p99 (ms) | 115, 103, 98 | 105, 112, 162 |
| busy host, one run against two | 117 | 136, 170 |
| short of CPU (other work on it), one run each | 427 | 246 |
| `four-times-peak.toml`, final a second, one run each | 65,000 | 52,000, on memory that was touched for the first time |

The evidence is thin, and the noise is as large as the differences. With room the interval stays at 16 ms, so the two are
the same. We kept the adaptive one for the third row, and for slow disks, where a fixed interval makes every report miss.

## Following late reports

Votes proved a weak sign of load: sequencers ask the kernel for short turns, and on machines of their own they see nothing
of the executors'. What the interval is for is that a report makes the next slot, and every block shows whether they do.
Single runs of 6 or 7 s with small submissions; transactions' p50 and p99 in ms. Rows between blank ones were on one machine.

| rule | rate | result |
|---|---|---|
| votes' median, as before | 85,000 | 226, 811 |
| fixed at 32 ms | 85,000 | 57, 146 |
| | | |
| votes' 80th percentile; their 90th | 90,000 | 307, 702; 124, 321 |
| fixed at 48 ms | 110,000 | 101, 211 |
| | | |
| late reports: up 3 steps, down 1 | 90,000 | 95, 329 |
| and down a sixteenth while any chain is late | 90,000 | 86, 247 |
| | | |
| that, but down slowly only from two late chains on | 95,000 | 209, 494 (busy host); 93, 228 |
| up 8 steps | 95,000 | 115, 282 |
| no step down from two late chains on | 95,000 | 120, 414; 82, 208 |
| both, and down slowly from one on | 95,000 | 94, 233; 76, 157 |

We took 8 steps up, and a thirty-second of one down from two late chains on. The last row is better, but there two slow
chains could hold the stretch for good, and one could for half a minute. It takes eight late chains to start it, for the same
reason. Peak stayed at 16 ms.

**That was tuned to one machine, and wrong on many.** At peak on machines that were a quarter busy, single blocks had 11 to 35
late chains even with slots of 34 ms, and two or more were always late. So the interval ratcheted up to 32 to 43 ms, and bundles
took 120 and 190 ms on 10.0 cores. Now it grows only after two such blocks in a row, and falls freely with up to four late
chains. There it then stayed at 16 ms, with 84 and 136 on 13.2 cores (12 s each, in turn).

**A fixed long interval still beats the rule** near the limit, by a tenth of the CPU time. The machine has two states. With
room, gateways and executors take turns and seldom share a physical core. Without, all overlap, and the same work takes
longer. A rule that probes downwards keeps finding the second. An operator who expects such load should set `slot_micros`.

Stretching also switched off two short cuts that counted in least intervals: reports went through a relay, and storage nodes
stopped sharing syncs. Both now go by the present interval. Sending certificates only to the next leaders then too made views time out
under lying voters, and was taken back.

## Short slots on one machine

`peak.toml` cut to 8 s, one run each, with release 450da15 or a commit before it. Each cell has the bundles' median and p99, and the nodes' cores.

| `slot_micros` | `batch_slots` | `run_ahead = "never"` | `run_ahead = "always"` |
|---|---|---|---|
| **16,000** | **1** | **55, 87; 12.9** | 52, 83; 15.0 |
| 12,000 | 1 | 46, 81; 14.7 | 44, 74; 17.2 |
| 8,000 | 1 | 44, 84; 16.7 | 41, 73; 18.8 |
| 8,000 | 2 | 43, 74; 14.7 | 42, 69; 17.6 |
| 6,000 | 2 | | 43, 75; 17.7 |
| 4,000 | 1 | 46, 83; 19.0 | 44, 80; 18.6 |
| 4,000 | 3 | | 44, 79; 17.0 |

## Short slots on separate machines

`peak.toml`'s traffic for 11 s, with 200,000 users, one run each. These ran on 24 virtual machines 3 ms apart, whose tunnel
and busy hosts make every figure worse than on one machine. The noise is as large as most differences in time: the first
row's p99 is worse than that with slow syncs. Deadlines last as long in seconds with any slot. Each cell has the bundles' median and p99, and the nodes' cores.

| `slot_micros` | `batch_slots` | `run_ahead = "never"` | `run_ahead = "always"` |
|---|---|---|---|
| **16,000** | **1** | **108, 240; 16.9** | 90, 175; 19.6 |
| 12,000 | 1 | 86, 144; 18.5 | 89, 153; 20.8 |
| 8,000 | 1 | 100, 214; 19.6 | 82, 171; 21.9 |
| 8,000 | 2 | 80, 134; 17.7 | 73, 134; 20.2 |
| 4,000 | 4 | 86, 158; 18.7 | 85, 162; 20.7 |
| 4,000 | 1 | | 86, 181; 22.5 |
| 16,000, and syncs of 5 ms | 1 | 118, 185; 16.0 | 104, 174; 17.8 |
| 8,000, and syncs of 5 ms | 2 | | 120, 343; 17.4 |

For the last two rows, a build held each write of the sequencers' and storage nodes' logs until 5 ms had passed.

## Idle

The log cannot show that a bundle is open, so at first slots kept their full pace for K + R slots after any batch with two
sections. Two bundles a second then cost the sequencers 1.3 cores. A pace of 64 ms for that time (commit `0084eec`) was
cheaper, but made real deadlines four times as slow, and the simulator's check of progress failed. Now slots idle unless a
chain owes a report or a waiting node sends `Hurry`. Sequencers take 0.8 cores, and all 323 nodes 1.7, down from 2.6.
