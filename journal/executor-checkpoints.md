# Executors save segments, not keys

Outcomes and their index have since moved to [a store of their own](history.md). The rest stands.

**Problem.** At peak the replicas together run about 80,000 calls a second, each of which writes a few keys, an outcome
and a used id. As separate Pebble keys that is some 300,000 random inserts a second and their compactions: a core or
more (estimated, not built). Saving the whole state now and then is cheap, but a restart would replay minutes of log.

**Choice.** Every three seconds, one segment with the merged changes, the new ids and a record for each slot. The first
base is the genesis data, which is never copied. When the stored changes pass four times the live state, later
checkpoints each carry a part of a walk over it (2 MB, or half their changes), and then the older ones are deleted. A peer's snapshot is the same parts,
read the same way.

A call takes about 100 bytes on disk. Most of that does not compress: 32 bytes of id in the outcome, 8 in the index, and
keys that are public keys.

## Plain files in place of Pebble

At first a segment was one Pebble batch, under keys that overlapped no older ones, and outcomes were found through an
index in memory. In [the soak](soak.md) executors with a constant state then grew by 32 MB each. A loop around `Save`
showed the same in ten seconds: 1,200 checkpoints of 187 slots with 8 calls each, which stands for an hour.

| private MB after minute | 1 | 3 | 15 | 30 | 60 | open files | CPU a checkpoint |
|---|---|---|---|---|---|---|---|
| Pebble, index in memory (as until 6ea72ef) | 12 | 19 | 34 | 41 | 45 | 37 to 288 | 5.7 ms |
| files, index on disk | 7 | 8 | 8 | 7 | 9 | 11 | 5.2 ms |

Of the 33 MB, 5 were live in Go's heap: the index, and a reader for each table. The collector's room on top of them and
the buffers of compactions took about 6 more. The other 22 lay outside Go's heap. Pebble's block cache had only 7 of
those. The rest is what the C library keeps, as [the storage index](soak.md#storage-nodes) showed.

Segments were only ever appended and dropped whole, so nothing of an LSM tree was needed. Each is now two files that
are written once: history, and state, which have different lifetimes. One file would save a sync, but a chain that
rewrites large values would then keep 15 minutes of them. The on-disk log of the storage nodes did not fit: history also
grows backwards, after a snapshot.

The index of outcomes went to disk too. One index for each segment would cost 300 reads for an unknown id, so 16
segments share one. That is 19 reads and 0.5 ms with the files in the system's cache. A gateway sends its ids together,
and no block is read twice for one message.

**What failed.** The first checkpoint came three to six seconds after a start, so a replica that crashed every two
seconds never saved. A test of restarts showed it; the first one now comes within three.

**Cost.** A snapshot brings no outcomes from before its slot, as nothing but replaying could check them. So it is used
only if it saves an estimated second of CPU time, and such a replica signs no absence that reaches back past it.
