# When pushed sections are checked

**Problem.** Checking a push on arrival takes it off the path to a final outcome. But most chains get one or two entries
at a time, which wastes batched signature checks and a Work on each. And a replica that is short of CPU would check
new pushes while old slots wait.

**Choice.** A push is only filed by its length. Once 24 KB have gathered, and fewer than four slots are queued, they are
coded and checked ahead of time as a group. Anything else is checked when a section of its length is ordered, all of a
slot in one Work. A replica that lags still uses its pushes, which are cheaper than shards, but only in log order. Each
gateway has its own 32 MB, so a flood from one evicts nobody else's. The threshold is reasoned, not tuned.

**Figures** (CPU profile of two replicas in the simulator, the benchmark's traffic at 300 bytes, µs a call and replica):

| chain, calls a slot | coding and checks | running | root and signed results | following the log |
|---|---|---|---|---|
| exchange, 300 | 22 | 8 | 8 | under 1 |
| payments, 30 | 21 | 4 | 6 | 3 |
| cards, 4 | 25 | 10 | 15 | 20 |

Running and the root are serial stages, so one exchange tops out near 120,000 calls a second (inferred, without reads).
On a quiet chain, checking each slot's certificate (80 µs with 3 signatures here, more with 5) rivals the calls' own.
