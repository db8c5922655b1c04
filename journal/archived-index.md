# An executor's index in the archive

**Problem.** The index of outcomes grew by 25 GB a day at 6,000 transfers a second, and a merge needed as much again. Nothing could leave the disk, so by arithmetic a busy chain filled a terabyte
within six weeks.

To say that an id has no outcome, an executor must consult something that covers every id. So a bounded disk means that such a lookup reads the archive. Only the last option was built.

| option | judgement |
|---|---|
| Forget old ids | It breaks the promise that any outcome can be proven for good |
| Merge tables in the archive too | A lookup would read about 35 tables at most. But an archive deletes nothing, so it would hold four copies of the index |
| Archive by age | Every chain's "not found" would depend on its archive, also where the disk has room for decades |
| **Archive the largest table when the disk is tight** | Nothing changes until the alternative is a full disk. Lookups then cost one read for each archived table |

- Chunks of 1,024 entries go into the history's own log, so moving, scrubbing and backups need nothing new.
- The disk keeps each chunk's last entry and position, and the entries of blocks. Spans, exports and the handling of damage thus never need a chunk. What stays still grows, by about
  25 GB a year at that rate (arithmetic), in place of 9 TB.
- A merge may take a tenth of the disk. On a terabyte the largest tables then have 32 GB, of which such a chain makes about 280 a year.
- A submission's expiry says that it cannot be in an old table, so proofs of expiry need no archive. A listing opens an archived table only when it comes to that table's slots.
- A lost chunk makes a gap of its whole table, which peers fill. That is a lot to fetch for one file. Making the table again from the executor's own blocks would be cheaper.

**What failed.** A rewind into an archived table first gave that table up, and then looked for its place again. That place lay before the new gap, and so in the table before, and so on
until nothing was left. It now keeps its first cut.

This has run in tests and on simulated executors with small segments. We also moved a table of 5 MB on a real tmpfs with 0 to 5.2 MB free, at nine sizes. Eight moves failed for lack of room.
Every lookup stayed right, and each move went through once there was room, also across a restart. That was the store alone, without an executor around it.

## What an executor's start depends on

Starts took 0.13 s after 4 minutes of payments, and 0.6 s after 40. The cause is the state, and not the history. These are three starts each of a real process, on busy cores.

| the chain has had | seconds until ready | processor time, s | checkpoints, MB |
|---|---|---|---|
| 24,000 payments to one account | 0.14 to 0.16 | 0.11 to 0.13 | 0.6 |
| 240,000, each to a new account | 0.54 to 0.80 | 0.63 to 0.67 | 13.9 |
| 240,000 to one account, within the last lifetime, so that it keeps their ids | 0.19 to 0.29 | 0.21 to 0.26 | 4.5 |
| the same, over three lifetimes of 60 s ago | 0.07 to 0.11 | 0.10 to 0.13 | 0.2 |

A storage node's start is a wait: 579 and 607 slots went by in its 4.9 and 6.1 s, for 0.4 and 0.5 s of processor time. It [waits out its old receipts](storage-backfill.md#two-smaller-things).
