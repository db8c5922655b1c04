# Observers

**Problem.** Every read and every page of history took the time of a chain's three executors, so reads could not grow. Nothing gave the changes of state: an indexer had to
infer them from events, and missed a migration's altogether. And nobody could see what a failed call had read.

## One replicator, with other links

| option | verdict |
|---|---|
| A second follower on the client library, as the EVM server is | Not built. That server runs no calls: it takes outcomes that carry their own changes. An observer would have needed its own checkpoints, snapshots, history, eras and redos |
| Links of its own to sequencers, storage and executors | Not built. Anyone could then reach the nodes that every slot waits for, and their work would grow with the observers |
| `Slices` and `Fetch` as they were | Not built. They go backwards, cannot wait for a slot, and rebuild a large section for each caller |
| **The executor's replicator, with an `Env` that turns its messages into calls to gateways** | Chosen |

The replicator already believed no single node, so a lying gateway is only a case of all its peers lying without their keys. Each subscription to a sequencer gets another gateway, and so the
follower's rules for leaving a slow sequencer leave a slow gateway. Three things did rest on links, and had to change:

- The clock's probe takes f + 1 sequencers' word for the newest slot. One gateway could give all those, so the probe goes unanswered, and an observer goes by its machine's clock.
- A snapshot of over 2 GiB counted as plausible if two peers offered as much. It is now held to eight times the chain's limit on state.
- A root that agreed was taken without its signature. An observer checks each.

The gateway loads each slice, section and answer once for all callers. Live and old slots have separate queues and caches, or one newcomer would push out what all others read.
A live slice costs no signature, since the gateway has proven that block's overview. Our first version let a caller have any slot's root signed, which by estimate could take over half of an executor's loop.

`executor.Main` still links no client or server. `observer.Main` adds them, and new chains use it. Its commands do not use `cli`, which links the bundled applications, and so their tables' names.

## A cursor is a slot and its root

The feed has to survive crashes, new eras, redos and a move to another observer. A rule for each would have needed undo records, and exceptions. A root commits to all history, so one comparison
covers them: if the log of changes has that root, go on, and otherwise send the whole state. That log is therefore never synced. The price is a whole copy after a recovery that loses slots.

The whole state comes from hard links to the newest checkpoint, so a slow follower holds up no slot and no checkpoint. A walk of the live state would have had to follow keys as they move to pages. The same links keep the past
states that replays start from. Recording every call's reads would have cost all observers for what few ask.

## Figures

`scripts/observer-speed`, on 32 cores, in six runs at 25,000 calls a second:

| | |
|---|---|
| a slot's age when the observer answers for it, p50; p99 | 28 to 32 ms; 47, 49, 45, 42, 43, 41 ms |
| calls a second after a pause of 4 s | 74,800 (the load ended meanwhile), 94,600, 99,100, 95,000, 100,900, 103,700 |
| a new observer, with 2 million accounts | 10.3, 7.6, 6.8, 7.3, 7.3, 7.4 s |

On 8 cores that also ran the whole network at 12,000 a second, one run had a p99 of 124 ms, while senders saw 308 ms. A new observer runs the genesis twice, once at its start and once under a young chain's snapshot. We have not mended that.

In one run on a busy machine, five observers went through the death of two of four gateways with a sequencer, a storage node and an executor, and two pauses of two gateways. The worst age for the four that were not built with the race detector was 1 s, apart from their starts. One took a snapshot of
3 million accounts on disk. In one run on 8 cores, the indexer caught up at about 48,000 outcomes a second, and took 12 s for a copy of 300,000 entries.

## What failed

- The indexer stopped in about one start in 25. It made its temporary table in the same batch as the first rows, if those had already come, and pgx prepares a whole batch first.
- The clients call a gateway's `rolled_back` unverified, since they work that out from the registry. An observer's client has none, and had to be given the word.
- We blamed the nodes' governor for a run with 8,600 reads a second, at 10,000 calls a second on 8 cores, after two without it had 12,900 and 13,600. The next, with only its limit on memory, had 5,400, and every role took more
  processor time in both. So the machine had probably grown busier, and the runs decide nothing. An observer keeps only that limit, which leaves the collector as it was for the figures above.
- A new chain's module lacked the explorer's files, which the API embeds.
- A user's `\u0000` is valid JSON that `jsonb` refuses, and would have stopped the indexer for good.
