# Observers answered too soon, and feeds stood still

An independent test of [observers](../observers.md) began with three faults that were known, and found five more.

## Answers before the signed root

An observer compared roots twice a second. One with a wrong program answered a read, told an outcome and fed a change before it stopped.

| option | verdict |
|---|---|
| Wait for the fingerprint in the chain's next report | Not built. It comes at least a slot later |
| Ask for the root as the slice arrives | Not built. It would save a round trip, but the comparer keeps only one early root of each executor |
| **Ask once the observer has its own root, with one question open to each executor** | Chosen. The primaries have usually finished by then |

The observer's head now moves only over signed roots, and the feed follows the head. An observer therefore stands still while its chain has calls but no quorum of executors.
Gateways give the root of any of the last 1,024 slots, where it was one in 8 of 4,096. Their cache is four times as large, and these questions no longer share the 64 places of snapshots and history.

`scripts/observer-speed -seconds 28`, on 32 cores at 25,000 calls a second, three runs of each in turn. "After" also has the races described below.

| in ms | before | after |
|---|---|---|
| a slot's age, p50 | 27, 27, 26 | 31, 31, 32 |
| p99 | 42, 39, 38 | 41, 46, 42 |
| p99 beside 32 readers | 60, 55, 60 | 57, 133, 56 |
| senders' p99 | 72, 49, 48 | 48, 55, 56 |

In the run with 133 ms, the executors' own reads had a p99 of 96 ms, against 37 to 60 in the others. We did not find why.

## The others

| fault | cause | fix |
|---|---|---|
| PostgreSQL kept lost rows for a minute after a recovery | The feed refused everything while the observer was behind | It says `lost` at once, and the indexer empties the table. We had hoped to send the kept state too, but gateways serve nothing before the new era's first slot. A cursor now names the slot of its last change, so a chain that lost only empty slots keeps its rows |
| A gateway that added 60 ms was kept for good | The wait before asking a second one adapted to it | Once a second, each kind of call goes to two |
| One stored `json.RawMessage` with a byte that is not UTF-8 stopped every feed of that table | Protobuf refuses such a string, and the client retried without a word | Such bytes are shown as U+FFFD. The indexer logs a silence of 30 s |
| So did a value of 600 KB whose JSON had over 32 MiB | The client's limit on a message | JSON of over 8 MiB is left out |
| With `--keep-changes 1MiB` under load, a follower got 8 whole states in 35 s, and no cursor | A whole state needs all changes since the checkpoint | The least is 256 MiB, which is what a replica may have unsaved. The same follower then got one state and 957 cursors |
| `--clients` refused the lines of `api-key`, looked for certificates in the working directory, and never revoked a key | It had a reader of its own | It shares the gateway's |
| `replay` printed an EVM call's result raw, and `--json` could not encode it | That result is binary | It is shown in hex |

## What held

A model built from the executors' verified history checked feeds that moved between two observers, reads, and snapshots of PostgreSQL, slot by slot.
Nodes, observers and the indexer were killed and paused, PostgreSQL was crashed, one observer was wiped again and again, and one gateway dripped or spoiled a sixth of its replies.
In two runs with 116 faults and 193,562 calls, all 64,993 steps, 26,542 reads and 1,040 snapshots were exact.

Twelve callers sent the relay about 2,400 calls a second, and gave up on each after 10 ms. In one run on 8 idle cores, a sender's p95 was 16 ms before, and 22 ms during and after.
In one run on cores that were busy with other work, it went from 24 to 189 ms.

Replays were right for 40 bundles that waited for one key, a leg with several calls, and a scheduled call. Observers also served a network upgraded from 0.3.0, and one with shared executors.
