# Where a gateway spends its time

**Problem.** On separate machines a gateway's loop was 53 to 89% busy at 16,700 submissions a second, and at peak the four gateways took 3.1 to 3.2 cores against a
roofline of 1.5. The aim was 2.2.

## What it is made of

One gateway with a quarter of the peak, 13 chains and steady slots, on 8 cores of a busy machine. It is one profile of 30 s, taken after executors' signatures had gone.

| share of a gateway's CPU time | |
|---|---|
| users' signatures | 32% |
| system calls, mostly sending 6.5 times the bytes in 82 messages a slot | 14% |
| coding and digests | 9% |
| TLS and copies | 11% |
| receipts' and votes' signatures | 4% |
| allocation and collection | 7% |
| Go's scheduler | 4% |
| admission, flights and reads | 8% |
| the API, decoding, and the rest | 11% |

The first four rows are two thirds, and the protocol asks for them. So 2.2 cores would need nearly all the rest to vanish.

**Wrong guesses.** We expected wakeups and hand-overs between the API and the loop to be a lever. Reading clients' frames and writing replies take 1% each in the kernel.
We also expected a large heap of flights: a collection marks for about 6 ms, and a quarter of all garbage is the tables that the signature library makes for groups under 95.

## Work that need not be done

| change | gain |
|---|---|
| [executors' signatures are left to the client](unchecked-signatures.md) | the gateway went from 0.233 to 0.204 of the other roles' CPU time, in one run each of that quarter |
| a signature that a bundle's legs share is checked once | by count, up to 8% of users' signatures at peak, and over a third where half of all submissions are bundles |
| slots pass over idle chains, and turns over chains without tickets | with 1,000 chains those loops took 0.011 cores, or 180 µs between a slot's arrival and "saved" |
| a busy stream keeps its queue across heartbeats | it was 4% of the garbage |

With all of these the four gateways took 2.85 to 3.02 cores at peak, in four runs of 6 s on an idle machine of 32 cores. **That misses the aim.** A run before them, at another hour, had 3.1.
Reads' p99 was 33 to 36 ms. The 58 ms of an earlier measurement did not come back, and its cause was not found.

## Past capacity

`full-small.toml` fills 26 to 28 of those 32 cores, and a gateway's loop is then in a turn for over 80% of the time, on about a third of a core. We took the cause to be Go's scheduler, which has no priorities, so that the
loop waits behind eight checks of 6 ms. The commit "Keep one of a gateway's processors free of checks" queues those in the host. These runs of 8 s were made in turn.

| | transactions' p99, ms | the busiest loop | bundles' p99 at peak, ms |
|---|---|---|---|
| as it is | over 1% unsent; 2,973 | 0.92, 0.87 | 87, 82 |
| one processor kept free | 2,296; 1,026 | 0.86, 0.80 | 86, 84 |
| and nothing over 100 µs computed on the loop | 2,061; 2,629 | 0.84, 0.86 | |

The goal is 250 ms, so that was at most a small part of the cause. A gateway with two cores would also lose nearly half its rate of wallets' signatures (reasoned). The next commit takes it out.
Our next guess, which is not tested, is the system's scheduler: after each slot 120 executors want a core at once, and the loop gets one thread's share.

## A third round: counting kinds of work

The aim was again 2.2 cores, and half the loop's work. **Both were missed.** The gateways took 2.64 to 3.01 cores at peak before and after, by the machine and the hour.

At peak a gateway has 100 submissions and 20 reads in a slot. For those it wakes 32 times, writes 89 times, reads 92 times, and makes 2,000 allocations of 1.1 MB. These are single profiles on 32 vCPUs.

| share of the gateways' CPU time | `peak` | `full-small` |
|---|---|---|
| users' signatures | 26% | 48% |
| encrypting and writing to nodes | 23% | 8% |
| reading from nodes, with the handlers | 15% | 11% |
| coding | 5% | 2% |
| clients' requests, and replies | 10%, 3% | 9%, 4% |
| all turns of the loop, which overlap the rows above | 49% | 28% |

**Wrong guess.** We took flights and admission for the loop's load. Warm, they cost 1.1 µs of the 50 that a small submission takes. In `full-small` the loop is in a turn for 87% of the time and
gets 0.36 of a core, on a machine that is full. Sharding it by chain would add writes to storage and give it no processor, so that was not built.

To bound each kind, we took it away.

| taken away | gateways' CPU time | price |
|---|---|---|
| all reads, at a quarter of the peak, two runs | 7% less, against the executors' | |
| three frames in four, by a pace of 8 ms, one run at peak | 2.40 cores against 2.78; the generator's 1.66 against 1.86 | 7 ms of bundles' median, and 11 of their p99 |
| all processors but one, at a quarter of the peak, two runs | 9% less | a p99 of 118 and 134 ms, against 77 |

| built | gain |
|---|---|
| a budget remembers its last caller | `BenchmarkSlot`: 1,096, 877 and 943 ns in turns, against 1,272, 1,091 and 1,045 |
| the Go client sorts only the requests that are due soon | `BenchmarkDispatcher`: 1,224, 1,204 and 1,093 ns, against 1,528, 1,544 and 1,555 |
| groups of up to 512 signatures, which form only while slots are stretched | 16 µs each against 19 in a group of 256. It was taken out, since one forgery has its whole group checked singly |
| a stream's writer waits for news first, and then for its pace | none in three pairs of runs, and no fewer wakeups. It was dropped |
| "Try keeping frequent signers' keys unpacked, by a vote for each seat" | none in two pairs at peak: 2.78 and 3.03 cores against 2.64 and 2.97. The next commit takes it out |

`full-small`, cut to 8 s, had a transactions' p99 of 2,346 ms before. One run on a calm host then committed all with 326 ms. It had the unpacked keys too, and the executors' savings, which took them from 16.3 cores to 15.3.
A calm run without the keys committed all with 840 ms. Both had groups of 512. Four runs whose host kept the cores waiting committed 61 to 91% of bundles.

**The next thing to try** is frames that follow the slots. A gateway needs submissions only just before its checks, and reads only once a slot. If clients knew those moments, they could have perhaps half the gain of the slow pace, without its price.

## Why bundles fail in `full-small`

They are refused or never sent, and none aborts for a conflict or a deadline. We made six runs of 10 s on 32 vCPUs, and counted the outcomes of the four that were not profiled. The first on that machine committed 87% of its bundles: 31,334 submissions
ended as `overloaded`, 23,013 were unsent, and 154 were overtaken. The other three committed all, with a transactions' p99 of 1,294, 448 and 492 ms.

Nodes and generator then take over 24 cores on average, with the ramp, and every stage waits for a processor. The gateways have 4.7 of those, of which users' signatures take 52%. The generator has 2.6, and its largest part is the 21% that checks
outcomes and readings. Neither profile has a part that could be dropped, and nothing was changed.

## Not built

These are estimates.

| idea | why not |
|---|---|
| pushes to a standby once in four slots | 0.04 cores in all, and a standby that takes over would lack them |
| receipts that are not checked | 0.1 cores in all, but one lying storage node could stall a lane for a rotation of leaders |
| frames every 4 ms | 0.1 cores in all, for 2 ms |
| a second round of reads in each slot | 3 ms off reads' p99, for a fifth more messages |
