# Trimming a rush

**Problem.** `rush-on-one-market.toml` [fills the machine and the exchange's thread](rush-at-the-limit.md), and a tenth of its valid bundles were refused. No result, root or format was to change.

## Where the time went

A profile of all processes during the full rate, on a crowded machine of 32 vCPUs:

| part | share | |
|---|---|---|
| checking signatures | 21% | a fifth of that finds the points of public keys. The exchange's standby checked as many as its primaries |
| system calls | 14% | |
| running and sealing slots | 13% | hashing the unresolved items was 2.6 of those |
| the first touch of fresh memory | 8% | heaps grow as the rush begins |
| Go's scheduler; its collector | 5%; 2.4% | |

Timers around the exchange's slots, on a machine with nothing else, gave these shares of each second:

| | entries a second | the calls; on a core | sealing and applying | between slots, with a queue |
|---|---|---|---|---|
| a calm host | 32,900 | 0.60; 0.52 | 0.15 | 0.04 |
| a host that takes 2 to 4 cores | 22,000 to 25,000 | 0.65; about 0.42 | 0.17 | 0.10 |

So the rush is a cliff. While the chain keeps up, it has a fifth of its time to spare. Once the machine is full, slots stretch, more calls are stacked, each costs more, and the thread waits for a core.

## The changes

| change | gain by itself |
|---|---|
| **A serving standby waits for its peers' word while a large slot runs.** It had checked each section as soon as it was ordered, though its turn was far off | In the simulator it is spared half of its checks, where it was spared none. All of the exchange's standby's checks were 2% of the machine. On processes it was timed only with the next two |
| **The decoded keys of frequent signers are kept,** in 4,096 places of 1.6 KB | With a skew of 1.05 among 400,000 users, a check in a group of 128 took 20.2 and 22.4 µs against 24.9 and 27.8, on crowded cores (`BenchmarkSkewedSigners`). With a skew of 0.9 or none, the noise hid any difference. [An earlier trial](after-the-note.md#also-tried) had only 0.9, and took it out |
| **What an item's hash covers is prefetched,** for 16 items and one depth of pointers at a time | Sealing on one core went from 6.0 and 8.2 µs an entry to 4.8 and 5.8 (`BenchmarkPath/rush`) |
| Integers, flags and lengths are encoded in place | Sealing went from 4.0 and 5.0 µs to 3.4 and 3.6. The untouched stages were a tenth quicker in those runs too, so at most half of that is the change's |
| A snapshot of unresolved work sorts copies of the positions, and prefetches | Not timed. It had been 6% of the time in which no call can run |
| A round of reads allocates for those that are due, and not for all that are open | Not timed. It had been the largest source of fresh memory in the exchange's executors |
| **Lost:** sealing on the calls' thread alone, so that it never waits for a helper | Sealing took 0.18 to 0.20 of the time against 0.13 to 0.14, and the calls no less. The worst 5 s were never, 237 and 389 ms, against 337, 251 and 243. It was a patch for one series |
| **Lost:** the same without a thread of its own, since Go's preemption puts that to sleep every 10 ms | The calls took 0.65 of the time against 0.58. The worst 5 s were 380, never and 656 |
| **Lost:** prefetching the legs of verdicts, woken calls, and more of a signer's keys ("Try prefetching verdicts' legs, woken calls and more of a signer's keys") | With a variant drawn for each slot, the first two gained up to 3% of the calls' time and lost up to 2%. The third lost 1 to 5% |
| **Not built:** adding up the scalars of one key within a group of signatures | About 3% of the machine, on paper. The library cannot, so it would be [cryptography of our own](signature-checks.md) |
| **Not built:** less room between collections, for fewer fresh pages | On paper the collector would take as much as the pages do |

**Wrong guesses.** That the collector was a large part of the calls' thread: marking is 2% of the exchange's executors' time. And that the calls' time is mostly misses that could be
fetched ahead: by the first function of our own in each sample, no part has over 6%.

## Together

In turn with b351aa6b, with 300 lookups a sheet after the load. In brackets are the seconds that the vCPUs waited for their host.

| | before | after |
|---|---|---|
| cut to 7 s at the full rate, with the first three changes: valid bundles committed; worst 5 s | 74.3%, never (5, and the machine's first run); 100%, 441 ms (0); 100%, 372 (0) | 100%, 337 ms (1); 100%, 251 (0); 100%, 243 (1) |
| the nodes' µs a submission in those | 528, 419, 421 | 416, 410, 410 |
| the whole workload, on a busy host | 74.1% (77), 85.7% (138), 75.5% (156) | 62.8% (174), 82.0% (127), 91.1% (56) |

The next rows also have the other changes of that hour, so they do not show the gain of these alone.

| | before | after |
|---|---|---|
| the whole workload, on a calm host | 83.0% (4), 88.8% (2), 92.6% (1); never | 98.8%, never (4); 100%, 600 ms (2); 100%, 347 (1) |
| the nodes' µs a submission in those | 628, 593, 569 | 546, 536, 533 |
| `full-exchange`, cut to 6 s at the full rate: the p99 in ms | never (67), 181 (0), 559 (1) | 764 (2), 87 (1), 127 (1), with none refused |
| `full-small`, cut to 5 s at 90,000, in the same runs: transactions' p99; submissions not served | never, 1,866, 2,740; 141,329, 2,506, 5,870 | 3,020, 1,242, 1,936; 0, 0, 4 |

So the rush now fits on a calm host, with too little to spare. `full-small` still takes 330 µs a submission, as before, probably since its signers are too even for the kept keys.
In the slow run of `full-exchange` the executors took 149 µs a submission against 120, which is about what a third check of each signature costs. I did not trace it. A standby that lacks the word for
its oldest slot checks all that are queued, so the next thing to try is that it checks only that one.

## Lookups after a rush

The benchmark looked an aborted bundle up on each of its chains, and each answer brought the word of all. So four legs took 20 searches, which executors pace. It now asks again only the chains
whose word is missing. With 3,277 aborted bundles on four crowded cores, the lookups and the audit took 7.3 and 5.1 s against 8.3 and 9.3, and every check had as many cases of outcomes.

## The return from a crash

Nothing was built. A first state of two million accounts takes 0.95 s to run, of which two fifths wait for the index and a quarter for fresh pages, and 0.8 s for its tree on four cores.
Even all of the first would not bring `recovery_ms` from 4,400 to 3,000.
