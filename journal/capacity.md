# What limits capacity

## Where the queue was

**Problem.** The rebuilt path was full at 104,000 small submissions a second, but its p99 passed a second at 85,000, with
cores idle. A lone exchange had become slower than in 0.1.0. The profile showed neither, since it has only CPU time. Two
new figures did: the part of the time that each node's loop is busy, and a transaction's wait by stage.

All figures are single runs of 6 to 12 s on 32 vCPUs with nothing else on them. Runs in one row were on one machine, in turn.
Machines differed by 6% in speed, and two runs of one build by up to a factor of two in p99, so trust the counts more.
"Small" is `small-and-many.toml` at a lower rate. Times are p50 and p99 in ms.

| cause | how we knew | change | by itself |
|---|---|---|---|
| Clients took no chain to have over a quarter of the traffic, so a lone exchange's all went through one gateway | it had saved 554,887 of 555,269 | its senders are dealt out to all gateways | 50,000 a second: 40 and 117, against 494 for the p99 before (another machine) |
| Gateways' loops were full. A quarter of their time was in encrypting and writing, and each write could lose them their core | busy for 0.93 to 0.98 of the time | a loop with a queue hands a turn's writes to another goroutine | loop 0.93 to 0.73; small at 85,000 from 267 and 632 to 160 and 443. Nothing at 2 KB, where the machine was full. No cost at peak: 12.2 cores both ways |
| Gateways took their own queues for late primaries, and called standbys, which then checked signatures too | standbys checked 46 to 59% of them once the loops were quicker | a gateway reads its links again first, and waits for signatures that it is checking | calls by gateways from 118 to 36 a run |
| | | a standby that serves checks nothing ahead while both primaries vouch | from 27% checked to 17% |
| The governor answered a full machine with more threads, which took the loop's time | ignoring waits was better in three pairs of three | waits count for at most half of the use | ignoring them: gateways from 5.7 to 5.3 cores. The half was not measured alone, and keeps the cure for bursts below |
| Slots hardly stretched, since sequencers' votes stay quick while executors are behind | small at 85,000 with fixed slots of 32 ms: 57 and 146 on 19.5 cores, against 226 and 811 on 23.4 | [the interval follows late reports](slot-pace.md#following-late-reports) | see there |

**Wrong guesses.** We had blamed the exchange on the governor. We then expected priorities to cure the gateways: with
executors at `nice 5` their loops stayed full, and checks on threads of their own at `nice 5` gained no more than eight
fixed processors did. Both would help only a shared machine, and were not kept.

**No gain that we could tell from noise:** huge pages for all memory (12.4 and 12.5 cores at peak, against 11.8 to 13.7), the
collector's governor every 30 ms, a least headroom of 64 MB, two processors at least, and checking small pushes ahead while slots are
stretched. Those were switches in builds that were not committed.

### The roofline

Small submissions at 104,000 a second took 234 µs each, on vCPUs that are two to a physical core.

| µs | what | could it go? |
|---|---|---|
| 90 | three checks of the signature, at 26 to 28 each with both threads of a core busy; 14 on an idle core | only with [another kernel](signature-checks.md). Two replicas must check, and a gateway that did not would call forgeries saved |
| 23 | three runs of the call | not without a passive replica |
| 27 | hashing and coding, half of it three state trees | a root every few slots would save about 10, and needs new rules |
| 39 | moving messages | falls with longer slots, to about 25 at 48 ms |
| 55 | memory, logic and disks | perhaps a third, in many small pieces |

The nodes get about 24 vCPUs beside the generator. The first three rows alone allow 170,000 a second, so 160,000 is out of reach here.

## After the rebuild of the main path

**Problem.** A burst of 62,500 a second at 2 KB for 2 s was partly refused, and during it the network finalized less than
at peak. At saturation, cores were idle.

All figures are single runs of 7 to 10 s on 32 vCPUs, beside builds and tests at idle priority, with load averages of 50 to
110. Those cost about a fifth, so the figures show causes and understate capacity. Each step includes those above it.

| step | the burst: refused of 125,000; final a second | other effects |
|---|---|---|
| before | 68,000; 15,700. In another run none; 46,900 | peak: 13.6 cores, bundle p99 80 ms |
| the governor counts the time that work waits | 786; 44,400 | peak: 13.4 cores, p99 98. Idle cores at saturation fell from about 4.5 to 2.5, in runs of different traffic |
| standbys and checks ahead heed the slots' stretch | not run | peak: 12.9 cores, p99 80. Takeovers fell from 255 to 136 at 90,000 small a second, and from 652 to 393 at 200 chains. CPU time moved by 1% at most |
| a turn's frames in chunks | none; 51,100, with a bundle p99 of 654 ms | 75,000 a second at 2 KB: from 27,000 refused to none, and gateways from 87 to 76 µs a submission |
| the interval grows faster, and polls wait longer | not run | bundle p99 at 200 chains from 528 to 379 ms, and at 90,000 small from 904 to 596. Polls fell from 90,000 to 55,000 |

**The governor** judged by CPU time used. In the burst a gateway's two threads ran for 1.2 cores and waited for 0.45 more
(by `schedstat`), so it never reached the 1.7 at which it would get a third, while its queue grew. Four fixed processors
did not cure the burst by themselves: 43,700 were refused.

**The frames** of a turn shared one buffer, which was dropped once it passed 8 MB. So each long turn grew it again in fresh
pages, which made the next turn longer. That was 0.77 of the 2.4 cores in the gateways' loops.

**The generator** fell 0.5 s behind at 90,000 a second on one client, and 12 ms on three.

**A flood** of 400,000 a second for 6 s, in turn and beside heavier tests, had 44,000 final a second before these steps
and 63,000 after. The whole of `overload.toml` had 90,600 before them beside the lighter ones. Its memory came back to
where it began, and its last phase had the median of its first, but one pause of 2 s that I did not explain.

**Wrong guess.** I expected larger groups of signatures to matter. Executors already paid about what gateways do in groups
of 256. Checking small pushes with their slot, in groups of up to 512, gained 2% of executors' time at most.

### What is left

| µs of all nodes for a submission | small, at 82,000 a second | 2 KB, at 70,000 | 200 chains, at 25,000 |
|---|---|---|---|
| signatures | 88 | 82 | 154 |
| moving messages | 57 | 69 | 323 |
| calls, queries and logic | 57 | 55 | 147 |
| hashing and coding | 33 | 54 | 83 |
| memory | 33 | 37 | 104 |
| disks | 11 | 14 | 24 |
| in all | 279 | 311 | 835 |

The first and last columns are from before the last three steps. Nodes get about 24 cores, so 110,000 small submissions a
second allow 218 µs, and 85,000 at 2 KB allow 282. A short queue needs perhaps a tenth less. Neither was sustained here.

- Three checks of each signature, and three replicas' calls and hashes, are about 150 µs of a small submission. No
  schedule changes that. Only a faster [kernel for signatures](signature-checks.md) or a cheaper root would.
- Moving messages is mostly paid once a slot. With full stretch, and half of the reads refused, it was 32 µs and the total
  216, at 100,000 a second. But a bundle then takes over 200 ms without any queue.
- At 200 chains the first second, in which 600 processes touch their memory, sets the p99 of a short run. Later
  seconds had a p99 of 154 to 229 ms over all submissions.

## Release 0.1.0

**Problem.** The goals were 10 cores at peak, 100,000 submissions of 2 KB a second, and 160,000 small ones. All three are
missed; [the figures](../docs/reference/performance.md) say by how much. These profiles of the whole machine show why. Each is 5 s of
one run on 32 vCPUs of a busy host, before the leader's grace and the smaller page cache.

| cores of all nodes | `peak` | `four-times-peak`, saturated at 52,000 a second | `small-and-many`, at 93,000 |
|---|---|---|---|
| checking signatures | 3.8 | 5.0 | 7.6 |
| sockets and TLS | 3.8 | 2.6 | 2.1 |
| Go's scheduler and monitor | 2.7 | 1.6 | 1.4 |
| allocation, collection and copies | 2.7 | 3.4 | 3.3 |
| SHA-256 and erasure coding | 1.3 | 2.1 | 1.5 |
| page faults | 0.3 | 2.8 | 0.6 |
| disks and Pebble | 0.7 | 1.8 | 0.7 |
| all other code: calls, the state tree, encoding | 5.6 | 5.4 | 6.7 |
| in all | 20.9 | 24.6 | 23.9 |

No line is a third of the total. The machine gives the nodes
about 25 cores. At 160,000 a second the signatures alone would take 13.

**Designs tried.** [MACs](macs.md) saved about 2 cores at peak. [One processor, one timer and a small page
cache](cores-and-hosts.md) saved about 1.5 (an estimate from the parts). [Replicas that share their checks](executor-cpu.md)
saved 4 to 10% of the executors' time. [Longer slots](slot-pace.md) save 1.4 cores and cost more latency than that is
worth. [Pulling sections](executor-pushes.md), cached keys and a profile-guided build were all worse.

**Saved in 40 ms** was then missed by 6 to 8. A batch waits up to 16 ms for its beat, storing takes 7, ordering 6 and the client's
two ways 4, so the p99 has room for no missed slot, and a few in a hundred miss. Shorter slots did not help.

**Not tried.** Checking eight signatures at once with AVX-512 is the largest step left, but we had no library for it, and
state roots should not depend on curve arithmetic of our own. An event loop of our own might save 1.5 cores.
