# Migrating a chain's state

**Problem.** An author who built a lending chain from the manual could change a table only because version 1 happened to
index every loan, could not give a new constant a value, and could not test an upgrade. `chain upgrade` to a version that
no executor had was admitted, and stopped the chain. The options below were reasoned, and only the chosen ones were built.

## When the steps run

| option | costs |
|---|---|
| convert an entry when it is read | every read may become a write, which changes what legs hold; old entries stay for good |
| steps as calls, beside the users' | each call must cope with both layouts, and a step waits for holds; constants have no holds, so a leg in a group could commit with another value than it tried |
| all at once in the upgrade's slot | unbounded: the chain lags, and open legs commit old layouts afterwards |
| stop calls, let open legs resolve, then bounded steps | calls are refused while a long one lasts |

We stop the calls. Those of the first 20 slots wait, so a constant or a few thousand entries go unnoticed.

- **Progress is in the snapshot and the digest,** so restarts and peers' snapshots go on from the same key. A reserved key
  in the state says that a migration lasts, since a query of a past slot has only that slot's state.
- **Every upgrade's slot is stepped,** like a timer. Otherwise a quiet chain would answer queries of the new version from
  the old state. Waiting for a slot keeps the network at full pace, so executors wait only once it is 200 slots away.
- **A fork runs no walk,** since it cannot list its state. Reports are made from final slots meanwhile.

## Finding a table's keys

State is a hash table with a random seed, under a trie of hashed keys. An ordered index would slow every write, and a
list kept by the table would be a hot key. So a walk lists its table's keys once, and takes them from a heap. That list is
no part of the state: a visit cannot add to its own table, so a restarted executor makes the same list from the last key.

## How much a slot does

Measured on a machine with two to four times as many busy threads as cores, so the times are on the long side.
`go test ./internal/executor/replica -bench Migration -benchtime 1x -entries N` gives a row.

| fuel a slot | entries | first slot, with the listing | median slot, with its root | slots |
|---|---|---|---|---|
| 512 KiB | 1 million | 366 ms | 8.2 ms | 1,722 |
| 512 KiB | 5 million | 1,027 ms | 12.3 ms | 8,621 |
| 256 KiB | 1 million | 408 ms | 5.0 ms | 3,437 |

The first guess was 512 KiB. On a running network it moved a million entries in 39 s, through a `kill -9` of one executor, but
on that busy machine the executors fell seconds behind after the listing, and reads with them. So it was halved. Four
clients sent bundles throughout: all 102 committed across an upgrade that only set a constant, and during the long
one they aborted as `busy`. The chain's balance matched the commits.

## Reads meanwhile

A long migration took a chain's reads down with its calls. Queries now get the old version's answers. The first two options were only reasoned.

| option | costs |
|---|---|
| each replica pins its undo lists | A restart or a snapshot loses them, and a large migration does not fit in memory. Replicas would then differ in what they answer |
| steps write beside the state, and a last slot switches over | That slot is unbounded |
| **a slot that leaves steps to run stores what they have overwritten, as state** | Three times the writes, with the last step that deletes those values. A migration of one slot stores none |

The kept values' keys begin with a part of the chain's digest, so no caller can plant one beforehand. With 256 KiB of fuel a slot, a million entries would now
take an estimated 71 s, so a slot has 410 KiB. `scripts/long-migration` then took 44 and 46 s on a busy machine, and its slowest read 641 ms, probably while keys were listed.

## A step that fails

The executors exit, as they stop at a call that loops, and the author mends the step under the same version. A "failed"
state in the chain, left by a further upgrade, would hand that version a half-migrated state. Rolling back would need a
copy of all that the migration wrote.

## Refusing a version

The log cannot know what programs have, so the gateway asks, as it does before a seat is replaced. One answer that lacks
the version refuses, since that upgrade would cost the chain its spare executor. A lying executor can therefore block an
upgrade until its owner stops or replaces it. Waiting a second for a silent one outlasts the old lead of 20 slots, so
the default is now 200.
