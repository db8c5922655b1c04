# Executors save segments, not keys

**Problem.** At peak the replicas together run about 80,000 calls a second, each of which writes a few keys, an outcome
and a used id. As separate Pebble keys that is some 300,000 random inserts a second and their compactions: a core or
more (estimated, not built). Saving the whole state now and then is cheap, but a restart would replay minutes of log.

**Choice.** Every three seconds, one batch with the merged changes, the new ids and a record for each slot, under keys
that do not overlap older ones. The first base is the genesis data, which is never copied. When the stored changes pass
four times the live state, later checkpoints each carry 2 MB of a walk over it, and then the older ones are deleted.
Outcomes are found through an index in memory, eight bytes each. A peer's snapshot is the same parts, read the same way.

**Figures** (two replicas in the simulator on real Pebble stores, the benchmark's traffic, 200,000 users on one chain):

| chain, calls a slot | on disk, bytes a call | saving, flushing and compacting, share of CPU |
|---|---|---|
| exchange, 300 | 87 | 3% |
| payments, 30 | 99 | about 2% |
| cards, 4 | 141 | 3% |

Most of that does not compress: 32 bytes of id in the outcome, 16 more among the used ids, 8 in the index, and keys that
are public keys.

**What failed.** The first checkpoint came three to six seconds after a start, so a replica that crashed every two
seconds never saved. A test of restarts showed it; the first one now comes within three.

**Cost.** A snapshot brings no outcomes from before its slot, as nothing but replaying could check them. So it is used
only if it saves an estimated second of CPU time, and such a replica signs no absence that reaches back past it.
