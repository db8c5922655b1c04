# Reads are asked ahead of their slot

**Problem.** Release 0.1.0 asked the barrier first and the executors afterwards, about a slot that they had already run.
So reads woke two executors of each chain that was read, once a slot for each gateway. Since final reads are all signed,
each such wakeup also cost a signature and its check. By arithmetic that is 0.4 to 0.7 cores at 5,000 reads a second.

**Options.**

| when the questions leave | why not |
|---|---|
| with the pushes, as the batch is sealed | it needs no write of its own, but a read would take as long as a transaction |
| promptly, as a slot arrives | executors have often just gone back to sleep, and have signed already |
| **lazily, just before the next slot, and about that slot** | chosen |

The first was rejected by argument. The second is what happens when a slot comes too early.

The barrier's round runs beside the questions. If it shows that the slot was too old, they are asked again. The slot's
time is not known yet, so an executor answers only if the slot changed its root: then it has that time itself. It holds
the turn's signature back while a few light queries run, so that readings and outcomes share it.

**Timing.** The first version expected each slot one interval after the last. It passed in the simulator, where over nine
in ten reads go ahead and share a signature (`read_cost_test.go`). Counts on real processes showed otherwise:

| the next slot is expected | rounds that left ahead of it |
|---|---|
| an interval after the last | 30 to 73% |
| by the leader's word that it has proposed, and a lower estimate of the time from there | 95 to 99%; 70 to 83% in a disturbed stretch |

(`peak.toml` for 8 s, one run each, counted for each gateway and 100 slots. Other work kept the machine's load average
over 50, and more so in the first run.) From 1 to 9% of the questions that went ahead were repeated because the answer
was late.

**What reads cost**, on the same crowded machine. One run each, at different commits of one quarter of an hour, so only
the counts mean much:

| reads a write | cores | executors' wakeups a submission | messages a submission | read's p50 and p99 | saved's |
|---|---|---|---|---|---|
| 0 | 13.5 | 0.56 | 2.05 | | 40; 85 ms |
| 0.2, by the interval | 13.2 | 0.66 | 2.40 | 34; 94 ms | 61; 201 ms |
| 0.2, by the proposal | 13.9 | 0.61 | 2.52 | 24; 66 ms | 33; 193 ms |
| 2 | 15.3 | 0.84 | 2.93 | 31; 486 ms | 42; 569 ms |

**The price** is time. A read that just misses its round waits for a whole interval, the lead and the next slot's run. Reads
that come between a round and its slot could leave promptly when that slot arrives (`pace.missed`). That should cut the
longest wait by a few milliseconds, for a second round of the barrier and a quarter of the reads waking executors. It was
not measured.

**Not done.** The barrier still asks all sequencers. Asking only a quorum would save two messages in seven, but one slow
or lying member would then cost each round a retry.
