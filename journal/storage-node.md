# How a storage node knows what it owes

A node no longer rebuilds before it signs, but before it is ready: see [the backfill](storage-backfill.md).

## An old disk, or only downtime?

A node that lost shards it signed for must rebuild them before it signs again, and its disk cannot tell it whether
it is old. Three designs, compared by argument and not by measurement:

| design | why not, or why |
|---|---|
| After each start, rebuild all that is missing before signing | A node that was down for a minute at peak stays useless while it fetches 3 GB, though it lost nothing. |
| Peers remember how far each node's log had come | Blind to a rewind shorter than the gossip interval, and after all nodes restart. |
| **The overview names each certificate's signers** | Exact for every receipt that counted, needs no peer, and costs 10 bytes a batch in one topic. |

The first version then waited only for the batches whose certificates name the node. But a certificate has 9 of up to
12 receipts, so a node that finds one loss now rebuilds everything up to that slot.

## Debts live in the index

With missing batches queued in memory, the follower has to pause when the queue fills, one stuck batch pins the
checkpoint, and a restart reads the overview again from there. So they are written to the index, with the checkpoint,
and repair goes round them with a bounded window. Batches that are not yet ordered stay out of the index: the log's
tail is their record. An ordered batch costs one index write and, unless it was missed, no tombstone.

The budget is 128 MiB of sections a second. On a machine loaded to four times its cores, a wiped node (one of two)
signed again after 8.5 s and fetched 400 MB in all. The same at full peak on a quiet machine is not measured; the
budget alone would allow 15 s of peak data in 6 s.

## Invalid sections

A node cannot rebuild its own shard of a section that is no codeword. Storing nothing would lose the verdict as disks
are replaced, and a replaying executor would wait for ever. Repair stores the f+1 shards that prove it invalid, and
serves them all.

## A damaged index

At first a failed read of the index stopped the node, and its operator had to empty the disk. Three ways out, compared
by argument:

| design | why not, or why |
|---|---|
| Discard the shards too, and repair as after a wipe | Fetches four times the disk's size to mend a few bytes, and lowers the redundancy meanwhile. |
| Replay the whole log into memory, as a start does with its tail | Memory follows the length of history. |
| **Enter every record as unclaimed, then read the overview again** | Nothing is fetched, memory is bounded, and both stages are in the checkpoint. |

The scrub also looks up each record in the index, so that rot there is found without waiting for a reader.

## Bytes

At the peak's shape (sections of 7 KB) the 12 logs hold 3.23 bytes a byte: 3.0 of shards, 0.2 of Merkle proofs, and
the rest framing. Real processes at 25,000 a second gave 3.24 with the index. Batch headers are not stored, as they
would add 0.06; mending rot asks a sequencer for the header. There is no index by position either, so damage that
the scrub finds costs one pass over the index.

Rebuilding a 7 KB section takes about 30 µs, over half of it SHA-256. The shards are tried unchecked first, since a
passed recoding check makes their proofs moot; by arithmetic that saves a quarter of the hashing.

## A wrong assumption

The new-disk mark was claimed by removing it and looking at the error. Pebble's `errorfs`, which the simulator
uses, reports success for a missing file, so wiped nodes took themselves for new. The tests of an old disk caught it.

## Coding a section

The format fixes the hashing: 130 blocks of SHA-256 for a section of 2 KB. The coding library took shards in steps of
64 bytes, and spent 32 calls on the remainder. It is now given overlapping shards of whole steps, in reused memory. The
better of two runs each, on a busy machine, in µs:

| section | 230 B | 2 KB | 14 KB | 200 KB | `Seal`, 15 of 2 KB |
|---|---|---|---|---|---|
| before | 7.7 | 11.8 | 36.5 | 425 | 172, with 258 allocations |
| after | 4.1 | 8.0 | 32.2 | 387 | 135, with 19 |

SHA-256 is now 83% of it. One allocation a section is left, inside the library.

## A start on a full disk

Pebble writes a manifest when it opens, and panics if it cannot. A file of spare room, deleted in need, could be taken by
any other process on the disk. So the index opens read-only there, and again at its first write. Later writes wait for room.
