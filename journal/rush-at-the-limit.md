# Where the time goes in a rush

**Problem.** `rush-on-one-market.toml` still had bundles refused, and [the last study](rush-on-one-market.md) suspected the gateways' loops.

All figures are from 32 vCPUs with nothing else on them, with the rush cut to 7 or 9 s at its full rate, and fewer lookups after the load. Shares of time are from the nodes' metrics and from
`schedstat`, taken twice during the full rate. In brackets are the seconds that the vCPUs waited for their host, for all workloads of a run together.

## The table

This is the calmest run before any change (0.8). All bundles committed, and the worst 5 s had a p99 of 957 ms.

| | cores running | threads waiting for a core | its serial part | busy, by the clock |
|---|---|---|---|---|
| the exchange's three executors | 6.5 | 4.5 | the calls | 0.76, with 7 to 9 slots queued |
| 57 other executors | 9.0 | 12.9 | | |
| four gateways | 4.7 | 3.2 | the loops | 0.57, 0.61, 0.63 and 0.77 |
| sequencers; storage | 1.7; 0.9 | 1.8; 1.0 | | |
| the generator | 2.4 | 2.6 | | |
| all | 25.2 | 26.0 | | |

| a bundle's stage, ms | admission | batching | storing | ordering | running | resolving | client |
|---|---|---|---|---|---|---|---|
| median | 0 | 14 | 9 | 25 | 63 | 86 | 6 |
| slowest 1% | 303 | 53 | 56 | 72 | 365 | 467 | 83 |

- **The exchange's calls are the limit, and not the gateways.** The slowest bundles wait there twice, and admission only passes that wait back.
- **Their roofline.** The chain gets 32,000 entries a second, which leaves 31 µs for each. A warm order takes 5.4. A rush's entry took 24 by the clock: it runs 1.35 times, and is stacked, hashed and promoted.
- **The thread had a queue and yet ran only 0.76 of the time.** The rest went between slots: a free turn after each, with its round of provisional reads, and the encoding of all unresolved work for the tail on disk.
- **A gateway's loop** takes about 30 µs of processor time a submission under overload. Reading links is two fifths of that, and nothing else over an eighth. It only came near its limit because one gateway had 28,000 to 35,000 of the 60,000.
- **The machine has 27 cores to give, and not 32.** Even with 70 threads waiting, 4.7 stayed idle. Its kernel is started with `sched_vcpu_pack=15`, which we take for the cause. So the rush fills it to 93%, and a host that takes a few percent ends it.

## What was changed

| change | gain by itself |
|---|---|
| The tail's steps weigh the unresolved work four times, since only the calls' part of the effort is serial | Encoding it had taken 18% as long as the calls, in one profile. It now happens a quarter as often. With a queue the calls then ran for 0.83 to 0.89 of the time, where the most had been 0.80. It was timed only together with the first lost change |
| A queued slot follows a large one at once, and a turn is left free only every 50 ms | With a queue, the calls run for 0.93 to 1.00 of the time in `full-exchange`, which was not timed without it. A rush reached 0.91, so its gain there is within the noise. Provisional reads may wait those 50 ms |
| A signer's first wait for two gateways takes it away from a crowded one | See below |
| **Lost:** twice the processors for a node that uses over 1.2 cores | With the first row, 98.1, 100 and 100% committed against 74.7, 85.8 and 100. The loops' shares did not move, and `full-small` did not, so we credit the first row |
| **Lost:** `nice -7` for a node that uses over a core, or also for all but executors ("Try asking for more weight") | A rush's worst 5 s were 1,181 (10), 344 (1) and 627 (0), against never (30), 405 (1) and 721 (0). In `full-small` the gateways' stages halved, and the generator starved in their place |
| **Lost:** prefetching the legs of a report's verdicts, and woken calls | 2.04 to 2.23 s against 1.97 to 2.72 for 100,000 entries of `BenchmarkPath/rush`, on a crowded machine. It was not committed. The thread's profile is cache misses, none over a twentieth |
| **Not built:** moving work off the gateway's loop | Inline checks, opening excerpts and decoding links are a quarter of the loop. With even loads it has that to spare, and the machine has not |

**Wrong guesses.** That a full loop meant a slow loop: in `full-small` it is in a turn for 0.9 of the time on under half a core. And that page faults mattered. They were 12% of a crowded machine's profile, but of the calm runs only each machine's first was worse.

## Signers herded at the slowest gateway

A bundle waits while its signer has unsaved calls at two gateways, goes to the one that saves last, and [its signer stays there](one-gateway-for-a-signer.md). That one is the busiest. Sales have two signers, and drew the rest along.

| rule | the busiest gateway's thousands a second, of 60 | valid bundles committed; worst 5 s | with a skew of 1.35, of 50 |
|---|---|---|---|
| as before | 22, 31, 25 | 84.6%, never (12); 99.3%, never (1); 100%, 491 ms (1) | 37, 41, 28; 253 to 285 ms |
| **a signer's first wait moves it** | 22, 20, 18 | 100%, 850 ms (4); 100%, 715 (4); 100%, 552 (2) | 22, 25, 29; 254 to 282 ms |
| every wait moves it (another series) | 15, 17, 17 | 80.7%, never (30); 100%, 405 (1); 100%, 721 (0) | not run |

The last rule is the most even. But with a skew of 1.6, on a crowded machine, it raised the median wait in the client from 482 and 198 ms to 584 and 1,058: two very busy signers that are kept apart stall each other at every shared bundle.
The herd had prevented that by accident. "Keep busy signers from herding at the slowest gateway" has that rule.

## The other limits

| workload | result | what stands in the way |
|---|---|---|
| `full-exchange`, cut to 4 s at the full rate | None refused in six runs. The p99 was 109, 115, 169, 331, 352 and 745 ms. Reads' p99 was 0.7 to 1.2 times that | The calls' thread is busy for 0.81 when the standby rests. Once it is late, the standby checks signatures too, the executors' threads wait for 7 cores in place of 3, and it is busy for 0.97 |
| `full-small` at 90,000 | All committed on a calm host, with a p99 of 0.9 to 2.7 s | The machine is full: 27.0 of 27.3 cores run. That is 300 µs a submission, of which three checks of signatures are about 90. No other part of a profile has a tenth |

One lead is left. On a crowded machine ordinary calls seem costly by the clock, so a tenth were guessed at, for 2% of the executors' time. On the calm one the exchange guessed at under 2%.

## Lookups after a rush

One earlier run had passed its time limit, and in another a lookup of an aborted bundle got no answer.

The first is the benchmark's own work. For each sheet it looks up 20,000 refused submissions, and 20,000 aborted bundles on each of their chains. After a rush with refusals that was 116,000 lookups in 43 s, since each aborted one opens a page of history and a section.

**The second was not reproduced.** Some 240,000 lookups on starved cores all succeeded at their first try, 50,000 of them after their bundles' expiry. We suspected that resends fill the executors' queue, but it dropped none. We also suspected that gateways
read the log for each late answer after the expiry, but they read 454 slices in all.

## Submissions that seemed unanswered beside a dead chain

They had an answer: `chain_lagging`, with the note that a later call had gone ahead. The benchmark calls it unanswered since it was neither refused nor declined. The client had left a slow gateway with them, so they might have been ordered.
In seven of ten traced cases that gateway had refused them too by then, and the Go client did not count that. It now declines those, as the TypeScript client did. It also ignored the word of a gateway that it had left, that a submission was out of turn and so not taken. One short run had 360 of those words, and with both fixes no such ending.
A run on badly starved cores still had 53. An attempt that has had no answer may yet be ordered, so the client can say no more of those.

## Heavy legs at a hot key

With trains, half of 200 large legs got tickets and then aborted as `busy`. The patience was not the cause. A leg runs again for each one that it waits behind, so a queue of 20 costs the chain 200 ms, and trains had it spend that in a fifth of the time.

| option | result |
|---|---|
| **Lost:** no queue for such legs once the chain has used an eighth of its burst | The room had grown to 20 or 48 before that showed, and legs still aborted |
| **Lost:** each ticket stakes what its wait will cost, within what is left of the burst | None aborted, but a flood took all of that, and another caller's legs waited 685 ms |
| **The same, and a caller stakes no more than stays free** | None aborts, and the others wait under 100 ms, at both paces |

A leg that is too large for a dry run counts as 16 KiB, since the request for a ticket does not give its size. Much larger ones can still abort until their cost shows in the chain's pace.

## The whole workload is still missed

These are all 30 s, in turn, and with everything else that had changed by then.

| | valid bundles committed | worst 5 s |
|---|---|---|
| release 0.5.0 | 79.5% (35), 87.0% (1), and a run in which its benchmark panicked | never |
| now | 85.7% (79), 90.4% (23), 92.2% (14) | never |

The host was busy in all three of the latter, though hardly during the last one's full rate. In that run storage took 1.9 cores, where all others had 0.8 to 1.1. I did not trace that.

The exchange ran 25,000 to 29,000 entries a second, against 21,000 to 26,000 in 0.5.0, and needs 32,000. Its calls' thread ran for 0.50 to 0.56 of the time, and **waited for a core for 0.22 to 0.29**. So the next thing to time is a higher priority for that
thread alone, which needs a privilege.
