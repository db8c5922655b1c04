# A storage node whose return does not depend on the log's age

**Problem.** An emptied node read every slot and rebuilt every batch before it signed. An earlier study measured over 108 s for 42 minutes of light load, and estimated 136 days for a year at the peak. It
also ignored its own archive, and its index grew by 3 GB a day.

## Signing first

A receipt for a new batch is true whatever else its node lacks, so the wait protected nothing. What protects old data is that the node does not count. It now leaps to the newest slot, keeps the slots that it
has skipped as a gap in its checkpoint, and is complete only up to that gap.

`/readyz` stays false until the node is whole. I considered making it true while a quorum of the others is whole. But with four nodes, one of which lies, the operator would then empty the next and leave one true shard of the two that are needed.

## The index, and taking up the archive

| option | judgement |
|---|---|
| Scan the archive, and read the overview again | It reads 426 TB and two billion slots for each year, and leaves the index as large. It remains the way for whatever no page covers |
| A table for each segment | Repairs put old slots in new segments, so a reader could not tell which table to ask. Nor does a table say that no batch is missing |
| Pages inside the shards' log | Compaction moves them, and they reach the archive 16 GiB late |
| Pages as loose files | They would need a scrub of their own |
| **Pages by slot, in a second log** | Chosen. A page says "all my batches of these slots", so adopting one closes a gap with no slot read. The log brings the moves, the scrub and the cached reads |

Only the last was built. A node's own pages go through the same adoption as an earlier disk's, so that path runs all the time. Readers now name the slot of their batch.

Real processes on three busy cores: four storage nodes, 100 payments of 2 KB a second, segments of 256 KiB, and a stand-in for a bucket that answers in 30 ms. Each figure is one node.

| the log's age | first receipt after an emptied start | ready, with its archive | ready, without | index on the disk |
|---|---|---|---|---|
| 4 minutes, 29,000 slots | 145 to 165 ms | 4.9, 6.1 and 4.9 s | 18 s | 56 to 92 KB |
| 40 minutes, 265,000 slots | 189 to 636 ms | 30, 31 and 36 s | 215 s | 176 to 216 KB |

The cores were busier for the second row. No older log was run.

## What went wrong

- A new index ignored slots until it had leapt, and knew that by having segments to scan. An archive that looked empty was scanned before the leap, so the node took itself for complete. An old test caught it, and the fact is now a flag.
- Segments that an operator copies back from the archive had no entries in the index, so compaction took them for waste. Real processes lost 23 payments' shards on one node that way. No segment up to the last paged one is compacted now.
- I first let any key take up its seat's archive. But a holder may be replaced for lying, and checksums do not show forged shards. Pages are now signed, and records of an earlier holder's slots are rebuilt.
- The simulator lost batches when it emptied nodes in turn in a group of four with a liar. Those had just been saved with three shards, so that is one fault too many. Making a node wait for the batches of its start mended one seed of four, and was dropped.
- Pages were adopted one after another, and a node was ready after 16 to 18 s in the first row above. Now 16 go side by side.

## Two smaller things

**Ready after a kill.** A node waits 562 slots after any start, since a lying gateway may hold a receipt that the disk has lost. Only a signed number in each receipt could end that wait. But it counts slots, so
sequencers now make empty ones at the beat of a light load for it. On an idle network that took 9 s (measured earlier), and now 2.6 to 2.7 s in eight kills, and 4.3 s in a ninth on busier cores.

**Batches that nobody has.** Each was asked of every node twice a second. With 1,224 of them a simulated node asked for 94,000 sections a second, and now for about 13,000, however many there are.

**Left.** The index still grows by about 40 bytes for each page, and the catalog by 32 for each segment. An old disk does not take up what a later one has archived, and rebuilds it.
