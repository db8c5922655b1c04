# The rebuilt main path, measured whole

**Problem.** Peak took 20 cores, 43% of it in moving messages and waking threads. Each part has its own entry:
[turns](turns.md), [the gateway](gateway.md), [reads](reads-ahead.md), [the standby](standby.md),
[calls](cost-of-a-call.md), [sequencers](sequencer-cpu.md), [direct writes](direct-writes.md) and
[capacity](capacity.md). Those were measured on a busy machine. This entry has the runs on one with nothing else on it.

## Against 0.1.0, three runs each in turn

| after | seconds | cores | 0.1.0 | ratio of medians |
|---|---|---|---|---|
| all four roles and the stream | 10 | 12.6, 13.1, 13.4 | 20.4, 19.3, 20.3 | 0.65 |
| "Give a node another processor only when it nearly fills its own" | 20 | 12.5, 12.5, 12.1 | 20.7, 19.6, 20.1 | 0.62 |
| the same, at 2,500 a second | 6 | 5.1, 5.0, 5.0 | 8.8, 8.7, 8.9 | 0.57 |
| raw calls on clients' sockets, and the work on capacity | 60 | 11.9, 11.7, 12.2 | 20.6, 19.7, 20.2 | 0.59 |
| "Stretch slots only for chains that stay late", with events, history and open amounts | 60 | 12.6, 12.2, 12.1 | 19.9, 20.1, 19.2 | 0.61 |
| the same, at 2,500 a second | 8 | 4.8, 4.8, 4.9 | 8.8, 9.2, 8.5 | 0.55 |

The new features did not show in three pairs of 12 s on one machine: 13.0, 12.2 and 12.5 cores with them, and 13.3, 12.3 and 13.0
without. The ratio depends on the host. On another, calmer machine, single runs hours apart gave 16.1 and 10.8 cores, which is 0.67.

## The runtime's settings

Two runs of 7 s each, from one build with switches that was not kept. "Load" is how busy a node's processors may be before it
gets another. Each row from the fourth on changes one thing in the third. The first figures of the first three rows had a busy host.

| variant | cores | gateways | bundle p99 |
|---|---|---|---|
| load 0.3, as before | 14.4, 12.8 | 3.9, 3.5 | 126, 82 |
| 0.6 for gateways | 15.1, 12.5 | 3.9, 3.4 | 156, 81 |
| and for executors | 13.5, 12.6 | 3.5, 3.3 | 97, 80 |
| gateways all but held to one processor | 11.6, 11.5 | 2.9, 2.8 | 85, 82 |
| 3 ms of inline work a turn, not 1 | 12.2, 12.1 | 3.1, 3.1 | 94, 86 |
| executors' messages read every 2 ms, not 1 | 12.4, 12.5 | 3.3, 3.3 | 83, 79 |
| every 0.4 ms | 12.8, 12.3 | 3.3, 3.3 | 83, 81 |
| three times the collector's headroom | 13.5, 11.8 | 3.3, 3.1 | 87, 78 |
| no reads | 12.0, 11.2 | 3.0, 2.8 | 80, 76 |

One processor is cheapest, but leaves a gateway at 70% with no room for a burst, so the load became 0.7. More inline work
cost reads 7 ms of p99. The rest is within the noise.

**Wrong guess.** We put a gateway's remaining wakeups down to hand-overs between its threads. Recording each context switch
with its stack showed that 59 of its 92 in a slot were the runtime's monitor thread, which every ordinary call on a client's
socket wakes. With raw calls there too (package `socket`), 33 are left.

## Worse runs

- At "Keep the runtime's monitor asleep on clients' sockets too", the host took 220 to 1,100 CPU-seconds from each fault
  workload. No promise broke, but `leader-changes` had a worst window of 528 ms, `storage-loss` and `every-layer` refused 8%
  and 3%, `blackout` took 40 s to recover, and `hot-chain-lags` had 360 ms and a recovery of 4 s. The manual's fault runs are
  the next series, at "Keep the Go client's Slack, which the manual of 0.1.0 offers".
- **One exchange got slower.** In that series a whole `one-exchange` had a p99 of 599 ms, and refused 0.4% of its orders and
  17,000 reads. With the final code it had 494 on a calm host, where 0.1.0 had 121. Three runs of 10 s in turn gave 137 to 153
  against 118 to 127, and about 65 against 90 after their first second. So the loss seemed to come later in the run; [the cause](capacity.md#where-the-queue-was) was one gateway. On another machine,
  whose host was busy, a whole run refused 19%, and 14 s with 12 processors for every node had waits of 260 to 640 ms. That does
  not settle whether the governor gives the exchange too few.
- Before the work on capacity, runs of 7 s were full at 98,000 to 101,000 small submissions a second and at 70,000 of 2 KB,
  and `wide` had a p99 of 601 ms. 75,000 a second, as the first load on a new machine, finalized only 23,000.
- The final `overload` lost 450 CPU-seconds to its host. Whether the work on capacity helped or hurt it is not known:
  a whole run before it, on another machine, finalized 90,600 a second.
- `overload` has not been run since. Its last run finalized 52,000 and then 34,000 a second, with a last p99 of 616 ms against 228.
- Two series lost 100 to 540 CPU-seconds a run to their host. Peak then had a bundle p99 of 139 to 480 ms (0.1.0: 317 and 571), and
  with slots of 8 ms up to 7% was refused. The manual's table of slots has the repeats of five such runs.
- In the `leader-changes` with a gap of 177 ms, waits rose from the 38th second on, two before its last faults began. We do not know why.
  The `every-layer` with a window of 209 ms had its worst seconds as three paused nodes came back.
