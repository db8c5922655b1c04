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

## Not built

These are estimates.

| idea | why not |
|---|---|
| a cache of decompressed keys | a third of the signers would hit, and save a sixth of a check |
| groups of 512 signatures | 7% cheaper, but a check would take 10 ms |
| pushes to a standby once in four slots | 0.04 cores in all, and a standby that takes over would lack them |
| receipts that are not checked | 0.1 cores in all, but one lying storage node could stall a lane for a rotation of leaders |
| frames every 4 ms | 0.1 cores in all, for 2 ms |
| a second round of reads in each slot | 3 ms off reads' p99, for a fifth more messages |
