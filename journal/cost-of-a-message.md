# What all roles share: messages, wakeups and signatures

**Problem.** `peak` took a quarter more processor time than release 0.5.0. We looked for what had grown in the parts that all roles share, and counted what is left there.
All figures are from 32 vCPUs of an AMD EPYC, mostly beside other work, and from single runs. So they are counts and shares, and no latencies.

## Nothing shared had grown

In the first 12 s, before any pack, 0.5.0 took 12.4 cores. 0ff1cade and the commits just after it took 12.4, 12.6, 12.7 and 13.1. `codec.Weigh` is 0.016 cores, and copying submissions out of their frames 0.03.
**The guess that owned bytes had cost much was wrong.** The quarter was packs.

## The counts

A beat has about 1,030 writes to sockets between nodes. Each costs about 35 µs from end to end, with cold caches at both ends.

| writes in a beat | | could go |
|---|---|---|
| pushes | 204 | 50, if standbys got theirs once in four beats |
| outcomes and answers | 211 | up to 70, with the questions below |
| slices | 125 | |
| proposals and votes | 111 | |
| shards and receipts | 96 | |
| questions of reads | 70 | all, if they left with the pushes |
| reports, and followers' renewals | 70 | |
| the barrier of reads | 62 | 16, by asking only a quorum |

| a second, in each | executor | gateway | sequencer | storage node |
|---|---|---|---|---|
| sleeps of the loop | 108 | 1,240 | 510 | 245 |
| of the thread for `io_submit`; of Go's monitor; of other threads | 46; 79; 25 | 0; 125; 335 | 121; 225; 40 | 64; 115; 45 |
| writes; reads | 198; 225 | 6,270; 6,490 | 2,150; 1,810 | 480; 470 |
| `epoll_pwait`, of which one for each sleep is the least | 545 | 4,680 | 2,440 | 1,690 |
| `timerfd_settime`; `io_getevents`; `getrusage` | 95; 110; 23 | 420; 0; 460 | 290; 280; 120 | 170; 160; 37 |
| collections | 0.2 to 0.6 | 0.7 | 0.6 | 0.5 |

The calls above the least are many, but cheap: our own polls are 0.12 cores in all, the alarm 0.05 and the processor's clock 0.07. The dear parts are the interrupt that wakes an idle processor (0.5 cores in writes)
and TCP itself, of which 0.24 are acknowledgements sent from `read`.

## Taken

| change | gain by itself |
|---|---|
| [Fresh pages are touched ahead](fresh-memory.md) | see there |
| The heap's profile takes a sample every 8 MiB, and not every 512 KiB | 0.09 cores became 0.01. `/debug/pprof/heap` now shows only what takes tens of megabytes |
| A message finds its link and its connection without the registry and two large maps, and TLS is not asked when it has nothing | "links" and "tls" together fell by 0.03 and 0.12 cores in two pairs, which is within the noise |
| A turn writes prompt links first, then lazy ones, then bulk | not timed. A sequencer's writes to standbys lay between those to primaries |
| A node asks for huge pages on one processor | its start takes 24 ms of processor time in place of 38, with 40 starting at once |

## Lost

**More processors for a gateway.** Its loop, checks and writes share one or two. These runs of 9 s were made in turn.

| least processors | 1 | 4 | 2 | 1 | 4 |
|---|---|---|---|---|---|
| gateways' cores | 2.37 | 2.99 | 2.57 | 2.30 | 2.89 |
| a seal's lateness: typical, p99 | 1.0, 4.5 | 1.6, 7.7 | 1.1, 4.7 | 1.1, 3.6 | 1.9, 8.8 |
| bundles | 45, 68 | 49, 84 | 45, 69 | 46, 70 | 53, 82 |
| threads that waited for a core | 10 | 15 | 11 | 11 | 20 |

With a spare processor, Go wakes a second thread for most of the loop's wakeups. Other work may have added to the last row, but nothing pointed to a gain. Six processors gained nothing on separate machines either (three pairs, measured with the work on the fleet).

## Signatures

A check takes 19 µs in a gateway and 25 in an executor. Warm on this machine, it takes 10 in a group of 256, 13 in one of 64, 15 in one of 16, 20 in one of 5, and 30 alone.
By the rates, a gateway's groups have about 90 and 20, and most of an executor's under 10. That explains about 14 and 18 µs. We take the rest to be two processors sharing a core, since over nine tenths of the time are in the library.
Ours beside it, finding frequent keys, is 3%, and spares 37% of the keys' decoding. Nothing within the library's API was left to take.

## Not built

These are estimates from the counts.

| idea | cores | why not |
|---|---|---|
| Unix sockets between nodes of one machine | 0.6 | It helps only where all nodes share a machine, and would pass by an operator's firewall |
| Questions of reads leave with the pushes | 0.3 | Each read would take 7 ms longer |
| They leave as now, but wake nobody | 0.15 | One that comes after the executor's last turn waits for the next beat |
| Standbys get their pushes once in four beats | 0.08 | One that takes over would lack them |
| Outcomes go back on the pushes' connection, and carry its acknowledgements | 0.06 | Far links are striped and measured by class |
| Small frames share one buffer | 0.04 | Most bytes are in the frames that are kept |

**What stands in the way** is that no part is large. A node wakes for a fraction of a millisecond, and nearly every line that it touches misses the caches: an allocation takes 350 ns (measured with the work on executors).
Whole cores would need fewer sections and blocks in a beat, or fewer processes.
