# What a lost leader and its return cost

**Problem.** The worst 5 s of `leader-changes.toml` had a p99 of 127 to 155 ms, against a target of 130.

**Method.** A build of its own noted the stages of each bundle over 100 ms, the gaps between slots, and every stall of a sequencer's loop. The runs were cut to 30 s, on 32 vCPUs.

| event | what the slow bundles waited for | change | such bundles before | after |
|---|---|---|---|---|
| the next leader dies, freezes or is cut off | the whole timeout: a gap of 62 to 70 ms | At full pace a leader gets 12 ms more than leaders have lately needed. The gap is 43 to 51 ms | 62 to 127 | 4 to 26, with the next row |
| | one more slot, since the reports had gone to that leader | The leader that steps in calls for them as it votes to nullify, and waits up to 4 ms. Reports also follow an executor to its next source | | |
| two sequencers return, while all five others are needed | those five replayed old pages for them on their one processor, for 6 to 18 ms each | Such reads get a second processor | 8, 194, 343 | 26, 76, 28, with the next row |
| | by our reading, blocks of a leader that gateways and executors had not reached yet | One that was cut off or frozen for over a second leads again after 0.5 s | | |

| three runs in turn | worst 5 s, ms | p99 of the run | cores | the host kept cores waiting, s |
|---|---|---|---|---|
| before | 124, 131, 149 | 96, 107, 114 | 15.4, 14.9, 15.0 | 25, 3, 7 |
| after | 90, 100, 94 | 85, 89, 87 | 14.7, 15.1, 14.7 | 2, 6, 2 |

In those runs a restarted sequencer waited 0.5 s too. It no longer does, since it dials its links itself. Three more runs then had 142, 176 and 93 ms, while the host kept cores waiting for 43, 32 and 3 s.
In the first two the worst window had the return, and the seconds before it were slow too. With two sequencers away, each slot waits for the slowest of the other five.

**Each change alone.** With only the first two, the worst window was 143 and 145 ms, and it was the return's. A third run met a busy host, and had 409. In the simulator those two take the slowest bundle from 162 ms to 92,
and the last takes it from 85 to 74. The third was not timed alone.

**A wrong guess.** Remembering a late proposal for 64 views kept the gap at 47 to 58 ms, probably since all sequencers write a page once in 64 slots. It is now 16 views. Passing over a leader in vain costs only a round of votes,
so it is not blamed for that. It gets the whole timeout at its next turn, or a liar that never proposes would never be skipped.

**Not built.** Skipping a leader as soon as its connection closes helps only when it was killed, and its followers would still wait 30 ms. Sending each report to two leaders costs as much while nothing fails.

**Storage.** `storage-loss.toml` had worst windows of 95 and 77 ms on a calm host, and no fault stood out in the one of those that was traced. It had 233 and 1,232 ms while the host kept cores waiting for 108 and 217 s.
We changed nothing for it.
