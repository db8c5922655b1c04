# Figures of earlier commits

This was the page on performance before [the last runs](last-runs.md). Its figures are of several commits, as its last section says.

The whole network and its load run on one machine here. For many machines, see [Scaling and sizing](../docs/operate/scaling.md).
No run broke a promise. Times are in milliseconds.

## At peak

`peak.toml` is 25,000 submissions and 50 MB a second on 40 chains. These are three runs of 20 s, after one that is left out. Every valid bundle committed.

| | goal | measured | release da203992, in turn with those |
|---|---|---|---|
| bundle final, p99 | half of da203992's | 83, 82, 79 | 93, 94, 91 |
| read, p99 | 30 | 34, 34, 32 | 39, 39, 43 |
| cores of all nodes | half of da203992's | 13.7, 13.8, 13.0 | 15.4, 15.8, 15.5 |
| of those, the 120 executors | | 8.3, 8.4, 8.0 | 9.7, 9.9, 9.7 |
| resident memory of all nodes, GB | | 14.5 to 14.6 | 11.9 to 12.1 |

All three goals are missed. The memory counts the program's pages once for each process, which is about 5 GB.
[The journal](peak-tail.md#in-turn-with-da203992) has runs on busier hosts too.

Nodes store about 3.7 bytes for each byte. This is a bundle's wait by stage, in a run of 7 s of an earlier commit:

| | generator | admission | batching | storing | ordering | running | resolving | client and transit |
|---|---|---|---|---|---|---|---|---|
| p50 | 0 | 0 | 10 | 6 | 7 | 3 | 19 | 4 |
| p99 | 4 | 3 | 18 | 12 | 18 | 24 | 28 | 10 |

## Under a light load

One run each, of 4 to 12 s. From about 1,000 a second on, slots have [their whole interval](../docs/internals/architecture.md#the-pace-of-slots).

| submissions a second | bundles' median | p99 | cores |
|---|---|---|---|
| 100 (`light.toml`) | 17 | 30 | 3.2 |
| 1,000 of `peak.toml`'s mix | 42 | 66 | 4.8 |
| 2,000 | 45 | 68 | 5.9 |

## Shorter slots

A bundle with a deciding leg waits for up to three intervals. So at peak, each millisecond off `slot_micros` takes about 3 ms off the p99, and costs about half a core.
Deadlines last as long in seconds with any slot. These are one run each of `peak.toml` cut to 8 s, without its first 2 s for the p99.

| `slot_micros` | bundles' median | p99 | cores |
|---|---|---|---|
| 16,000, the default | 55 | 82 | 12.8 |
| 12,000 | 45 | 69 | 14.6 |

Shorten it only if you have cores to spare. Sequencers [stretch slots](../docs/internals/architecture.md#the-pace-of-slots) to a round
of votes, or three on busy machines, so shorter ones help only where votes are quick, and [not with slow disks](slot-pace.md#short-slots-on-separate-machines).
`batch_slots` and `run_ahead` have [gained less for their cores](slot-pace.md#short-slots-on-one-machine).

To repeat it: `harborline-bench run workloads/peak.toml --slot-micros 12000`.

## Other workloads

Every valid submission committed in these.

| workload | runs | goal | measured | release 0.1.0 |
|---|---|---|---|---|
| `peak` at 2,500 a second | 3 of 8 s | 4 cores | 4.8, 4.8 and 4.9 cores | 8.8, 9.2, 8.5 |
| `small-and-many` at 90,000 a second | 1 of 15 s | 160,000, p99 250 | p99 246; of bundles 324 | at 50,000: 256 and 338 |
| `peak` at 62,000 a second | 1 of 15 s | 100,000, p99 250 | p99 166; of bundles 212 | at 38,000: 229 and 300 |
| `wide`, 200 chains | 1 | 16 cores, p99 250 | 19.4 cores, bundle p99 170 | |
| `one-exchange`, 50,000 a second | 1 | p99 250 | p99 52; of reads 86 | |
| `idle-chains` | 1 | 2 cores, a lone bundle in 60 | 0.96 cores, p99 58 | |

The next are of version 4 of the rules, and are cut to the seconds given.

| workload | runs | goal | measured |
|---|---|---|---|
| `bursts` | 1 of 12 s | all commit | all committed, with a bundle p99 of 242 |
| `many-bundles` | 1 of 6 s | all commit | all committed, with a bundle p99 of 105 |
| `full-large`, 65,000 a second | 2 of 6 to 8 s | transactions' p99 250 | 167; in the other, the first run on its machine, a tenth or more was not served |
| `full-small`, 100,000 a second | 6 of 7 to 8 s | transactions' p99 250 | missed: 326 and 840 on a calm host, with [trial builds](gateway-loop.md). On a busy one, 61 to 91% of bundles committed |

With release 450da15 the machine was full at about 105,000 small submissions a second, and refused the rest. Near that, `slot_micros = 32000` took a
tenth less CPU time than the default, and had shorter waits.

## Costly calls

`go run ./scripts/costly-calls -length 2s -in-flight 6000` sends one chain calls that each compute for 100 µs. These are calls a second.

| keys | target; goal | three runs |
|---|---|---|
| spread out | 40,000; 55,000 | 37,500; 40,300; 39,000 |
| by Zipf | 25,000; 40,000 | 25,100; 29,200; 26,900 |
| all on one, with 1,000 in flight | 95% of serial | 6,600; 7,200; 7,000, in turn with 8,000; 7,000; 7,400 without guesses |

Calls that are spread out, and those on one key, each missed their target in two runs, and both goals are missed. Three executors run each call, and the machine is four fifths busy.

## A large state

`big-state-faults` has one chain with 100 million accounts. The kernel's cache can hold their pages. These are of one run. The last three rows also have a second, which ended before its checks.

| | target; goal | measured |
|---|---|---|
| p99 at 25,000 payments a second | 250 | 50; with a restart and an emptied executor, 193 |
| p99 at 40,000 a second | goal 250 | 445, while an emptied executor fetched a snapshot |
| a restart under load | 10 s; 3 s | 7 s |
| an executor's peak memory | 3 GB | 2.3 to 2.6 GB |
| an emptied executor's return under load | 120 s; 60 s | 53 s in the second, which had [a fix](bugs/snapshot-after-snapshot.md) that the first lacked |
| the genesis, on three executors at once | | 117 and 121 s |

With 40 million keys, whose files are larger, an emptied executor peaked at 3.1 GB.

The store alone has 10 million keys here, on 8 cores of an Intel Xeon. Each cell is payments a second, with a root for each 1,600. The goal is four times the peer's rate.

| traffic | `go run ./scripts/state-speed -memory 1073741824 -slots 500 -dump DIR`, three runs | go-ethereum's trie on the same changes (`evm/bench/trie-speed`), one run |
|---|---|---|
| Zipf | 180,000 to 212,000 | 28,100 |
| uniform | 106,000 to 118,000 | 20,600, on the first half |

## Accounts, assets and tables

`go run ./scripts/feature-speed` times one request at a time, from building it to its verified answer. These are medians of 21 in ms, in one run with a whole idle network on 8 cores.

| request | small input: Go, Node | large input: Go, Node |
|---|---|---|
| a leg of 1 or 64 payments | 5.4, 9.0 | 6.0, 9.0 |
| with a pass | 5.4, 8.5 | 5.9, 8.6 |
| by the last of 31 sessions | 5.9, 7.6 | 5.9, 9.1 |
| by a wallet, in software | 6.4, 13.4 | 6.7, 28.6 |
| by a passkey, in software | 6.0, 12.6 | 6.3, 12.1 |
| in an asset | 5.7, 7.3 | 6.2, 9.1 |
| granting 1 key on 1 chain, or 31 on 4 | 5.6, 8.0 | 12.1, 14.9 |
| a change among 1,000 or a million ordered entries | 7.0, 8.0 | 5.1, 7.2 |
| a final read of 100 of those | 16.0, 15.8 | 16.0, 15.9 |
| scheduling 1 or 200 calls | 5.0, 7.6 | 9.1, 14.9 |
| preparing and sending 1 or 200 bids on one key at once, until all have committed | 43, 39 | 73, 138 |

## Migrations

`go run ./scripts/long-migration` moves a million entries to another table, which must take under a minute. With other work on the machine, it took 46 s
on a network with no other traffic. In a second run it took 44 s, and 1,146 reads meanwhile were all right, with a median of 11 ms and a p99 of 314.

## EVM chains

These go through JSON-RPC, with 200,000 users. Each run has 2 s of ramp, and 5 or 6 s at its rate.

| workload | target; goal | three runs | cores of all nodes |
|---|---|---|---|
| `evm-transfers`, p99 at 20,000 a second | 500; the same at 50,000 | 338, 345, 336 | 18 |
| `evm-swaps`, p99 at 7,000 | 500; the same at 20,000 | 327, 321, 320 | 13 |
| `evm-receipts`, p99 at 5,000 with a block in each slot | 100; 50 | 44, 46, 46 | 9 |
| `evm-bundles`, 2,000 bundles beside 6,000 transactions | 99.9% commit, p99 150; 80 | all commit; p99 116, 127, 116 | 19 |

The goals for transfers, swaps and bundles are missed. One run of 13,000 swaps a second had a p99 of 699, on 20 cores. These rates need the whole machine:
on a host that took away an eighth to a fifth of the CPU time, 95 to 97% of the bundles committed, with a median of 4 to 5 s.

On the same machine `geth --dev` 1.17.10 mines 2,100 of the same swaps a second, so 7,000 is 3.3 times as many. It had 20,000 users, a block each second, no receipts, no reads and no bound on the wait
(`GETH=PATH go test -C evm ./bench -bench Geth -benchtime 40000x`).

These are of the server, on a busy machine. Its chain had 30,000 transactions, each of which filled 35 slots and made 35 logs.

| what | measured |
|---|---|
| Ponder on its built-in database, with `INDEXER_LOAD=3000x30 evm/tools/run` | keeps up with 3,000 token transfers a second to 100 accounts, and is 0.2 s behind at the end |
| a restart; one after a crash; one with an empty folder | 0.2 s; 0.4 to 3.3 s; 6 s |
| `eth_getLogs` for one of the million logs; for a thousand | 2 to 11; 54 to 183 |
| an old receipt, call or trace | 1 to 13 |
| the folder | 145 to 208 MB |
| memory under that load; under a flood of large answers that nobody reads | 0.8 GB; 2.5 GB |

## A crowd

`crowd` adds 60,000 connected users to the peak, on the same machine. All were served and missed nothing. These are three runs of 10 s, in turn with `peak`. The host was busy during the first of each.

| | goal | `peak` | `crowd` |
|---|---|---|---|
| bundle p99, ms | 1.1 times the peak's | 181, 84, 83 | 207, 102, 100 |
| transaction p99, ms | | 129, 50, 50 | 138, 70, 68 |
| watch p99, ms | 100 | | 148, 83, 83 |
| cores of the four gateways | | 2.9 to 3.2 | 6.0 |
| their resident MB | | | 3,000 |

With one of five gateways killed, its 11,844 users were served again within 1.3 s, and missed nothing. No submission was refused or overtaken, and bundle p99 was 293 ms. That is one run of 12 s, on a busy host.

## Archived history

One chain serves 100 pages of history a second from a bucket that answers in 30 ms, with a median of 51 ms and a p99 of 119. That is one run of
`go test ./internal/process/archive -run '^$' -bench ArchivedHistory` on 8 cores. Its executors' allowance of processor time limits it to about 190 a second. The goal is 500.

## Observers

On a chain with 25,000 calls a second, an [observer](../docs/build/observers.md) answers for a slot 31 to 32 ms after it was proposed, with a p99 of 41 to 46 ms. That includes consensus, and takes 1.4 cores.
After a pause it catches up at 105,000 to 108,000 calls a second. A new one has caught up after 7 to 8 s. These are from `scripts/observer-speed`, run three times on 32 cores.

## A light client's start

A client that names its chains commits its first payment 0.2 s after it has read the genesis file in Go, and 0.4 s after in Node. That is on 1 Mbit/s with a round trip of 40 ms,
on a network with 1,000 chains and 10,000 changes, in three runs. A client that names none takes 13 s there. So does any client of a network that has been recovered, that replaced
a sequencer before version 4 of the rules, or that has had no change since its upgrade.

## Under faults

Whole runs at peak. Every valid bundle that was not exposed committed.

| workload | worst window (goal 150) | longest slot gap (goal 60) | release 450da15's worst window, in turn with those | its worst window on 20 cores (goal 250) |
|---|---|---|---|---|
| `leader-changes` | 153, 161, 150 | 67, 77, 72 | 137, 124, 102 | 165 |
| `storage-loss` | 166, 111, 118 | 74, 43, 52 | 174, 88, 89 | 142 |
| `every-layer` | 240, 180, 180 | 116, 108, 84 | 360, 154, 196 | 168 |

Under version 4, cut to 30 s and one run each, the worst window was 127 for `leader-changes`, and 235 for `every-layer` on 20 cores. On 32 cores it was 130, 125 and 133 for `every-layer`, and 125 and 111 for `hot-chain-lags`.

A host that took a fifth of the processor time away made these [far worse](cost-of-the-fixes.md#under-faults).

With release 450da15, `blackout` recovered in 932, 1,252 and 854 ms. The goal is 1,000.

## Method

```sh
go build -o bin/ ./cmd/harborline-bench
bin/harborline-bench run workloads/peak.toml --json --read-back 200ms
```

The machine is a virtual one with 32 AMD EPYC vCPUs and nothing else on it. Its host has other tenants, and its speed
varies by up to 1.7 times between hours. A host that takes much CPU time away makes the network refuse part of the peak.
Settings are the defaults, and runs start cold, at their full rate. [The benchmark](../docs/internals/benchmark.md) says how time is counted.

The first table, the light load, EVM chains, the crowd and the table with `bursts` are of version 4 of the rules, and the table under faults is of version 3. All other figures are of release 450da15 or of commits before it, whose executors
took less processor time. [The journal](rebuild.md) has the worse runs.
