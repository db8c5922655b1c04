# The speed of an EVM chain

`evm-transfers` and `evm-swaps` had p99s of 13 and 11 s. Three things were full in turn: the server's scheduler, the executors' thread of calls, and for bundles [one signer's keys](evm-hot-signers.md).

## The roofline

These are microseconds for a transfer, from profiles on eight cores of an Intel Xeon.

| stage | each | times | on one thread |
|---|---|---|---|
| recovering the sender, with libsecp256k1 | 60 to 80 | 4: the server and three executors | no |
| the carrier's Ed25519 signature | 20 to make, 25 to check | 1 and 3 | no |
| the call | 19 to 27; a swap 70 to 97 | 3 | yes |
| the tree | 8 to 13 | 3 | no |
| the rest of the server: JSON, cold reads, blocks, the store, and a read for every five | 170 | 1 | about 10 |
| the generator | 60 | 1 | no |

With the gateways, sequencers and storage that is about 900 µs, so 32 vCPUs would be full near 35,000 transfers a second. The goal of 50,000 is past that. One thread runs at most 14,000 swaps.
The interpreter is nine tenths of a swap, and is go-ethereum's.

## The server

A trace at 12,000 a second showed two thirds of all waiting before the signature was checked. Each block woke thousands of goroutines, and readers queued at the
store's `RWMutex` behind them.

| change | what it does |
|---|---|
| Sends are deferred calls, with no goroutine. A socket's answers share one writer and few writes; the store's readers take only a shard's lock | With the others in one commit: 375 µs a transaction became 268 |
| A backlog refuses what would wait long, before the signature | A refusal costs about 10 µs, most of it JSON |

A refusal leaves a gap in its sender's nonces, behind which later transactions wait. To refuse those too would waste their recovery, and a busy sender's lowest nonce would seldom be the one that got in.
The benchmark's client repeats each refused call every 100 ms. At 13,000 a second on eight cores that made 13 refusals for each transaction, and receipts fell from 8,000 a second to 2,000 until the load ended.

## Guesses

My first guess was that guesses lost because they recovered each sender again. They did that, but with it fixed, on 32 cores:

| | wall time of a call in its slot | serial, in a microbenchmark |
|---|---|---|
| transfers at 20,000 a second | 58 µs | 19 to 27 |
| swaps at 7,000 | 137 µs | 70 to 97 |

The thread of calls was busy all the time, and on a processor for under half of it. There were three causes.

| cause | change |
|---|---|
| A guess took two or three times as long as its call, and all of that counted as saved. So guessing never rested | A trial must also beat what calls cost in slots without guesses |
| Guesses and checks each demanded processors, and the process got the larger number | Demands of different kinds add up |
| A stopped guess unwinds the EVM, and the next built a new one | It is used again. A swap with six workers allocated 141 KB and now 26, and 1.4 times the serial rate became possible on a quiet machine |

Guesses gain little on swaps even so. A third of them are on one pool, and a guess at the next can begin only when the last has had its turn, so the chain waits for it about as long as the call would take.

## On 32 cores

Each cell is the p99 in ms of one run of 8 to 10 s. A column has all the changes before it, which were not measured one by one.

| | guesses recover no signature, on a host that took half of the time | the server, the purse and groups | the three changes to guesses |
|---|---|---|---|
| transfers, 20,000 | 17,224 | 1,022 in 5 s, and 3,548 | 346, 340 |
| transfers, 32,000 and then 26,000 | | 8,937 | 6,096, on a host that took a tenth |
| swaps, 7,000 | 13,027 | 434 | 452, 402 |
| swaps, 14,000 | | 9,570 | |
| receipts, 5,000 | | 45 | 51, as the machine's first run |
| bundles, 2,000 | | 97.1% commit | all commit, 174; with `GOMAXPROCS=8` on a host that took a tenth, 95.3% commit |

A transfer now takes 35 µs of its slot, and a swap still 140, of which 108 are the call. Guessing mostly rests for both. The bundles' median is 99 ms, against 64 at a fifth of the load, with the busiest
chain's thread 55% busy. Once that chain's reports come late, holds last longer, and busy signers' legs run more often. So it falls behind abruptly.

## Guesses that see each other, and deciding legs

A profile of the busiest chain of `evm-bundles` showed its thread of calls 53% busy. Nearly half of that was calls that had waited, mostly deciding legs, which had no guesses. A bundle needs three slots'
runs in a row, and a run of 8 ms often misses the next block. `BenchmarkCalls` in `evm/bench` now times swaps without a network. These are single runs on eight cores of a busy machine:

| | swaps a second | CPU µs each |
|---|---|---|
| serial | 7,900 to 8,800 | 115 to 126 |
| guesses as they were | 10,600 | 405 |
| a metered guess sees earlier guesses' writes, and a slot copies each contract's code once, and not for each guess | 18,100 | 269 |
| a table of keys of our own, in place of `sync.Map` | 19,200 | 247 |
| the chain's core guesses while it waits | 18,800 | 243 |
| it waits three times as long, and one idle worker stays awake in place of three | 19,300 | 233 |
| only three workers | 20,100 | 165 |

The last four differ in rate by less than the noise. A third of the swaps are on one pool, so the limit is about 25,000. A guess that reads a key which its readers usually write counts as its next writer.
Otherwise all workers would take the same value of a pool, and all but one would be wrong.

The last row led to giving a slot only a quarter more workers than had lately been of use ("Spend less processor time on guesses"). It lost on 32 cores, and was taken out.

| p99 of `evm-bundles`, ms | three runs | the median bundle |
|---|---|---|
| before, with the comparison of legs' logs | 180, 166, 144 | 91 to 96 |
| with all of the above, guesses at calls that have waited, and fewer workers | 123, 157 | 77, 92 |
| without that limit on workers | 111; and on a later commit 116, 127, 116 | 71 to 78 |

The rows are from different hosts, and not in turn. The comparison of logs costs nothing that shows: the p99 was 174 without it, and all trials together are a twelfth of the thread's work.
Of the 69 ms of a median bundle at its server, batching takes 8, saving 10, the three slots 46, and the way back 2. So the goal of 80 at p99 needs shorter slots, and not faster calls.
Guesses at transfers gained a quarter for three times the processor time, so metered calls are guessed at only from 40 µs on.

## Not built

| idea | gain | why not |
|---|---|---|
| The carrier states the sender, and the standby takes the primaries' word for it | 6% of all processor time | A false sender would keep its section from being vouched for, which any user could then cause |
| Many transactions in one submission | most of the Ed25519 and gateway work, about a fifth | One held key would stop them all, and guesses and gas budgets work by call |
| A stopped guess waits, and goes on from its key | the part of a swap before its pool's reserves, an estimated fifth | Each would keep a goroutine and an EVM, whose memory is cold by then |
