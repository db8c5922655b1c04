# Ten times the peak

**Problem.** 400 chains should take 250,000 submissions a second on 400 cores, with a bundle p99 of 250 ms. The rebuilt main
path had never run at that size. At first it served 161,000 to 246,000 a second, and slots paused for up to 1.5 s.
[docs/operate/scaling.md](../docs/operate/scaling.md) has the final figures, and [scaling.md](scaling.md) those of release 0.1.0.

All runs had virtual machines on shared hosts, and a tunnel between them that costs about 45 µs for each packet, ACKs included.
That is a third of all CPU time used. Hosts took up to 45% of a machine's time, and which machines changed within minutes. So
only runs that follow each other on one fleet can be compared, and even those only roughly.

| fleet | sequencers | storage | gateways | executors | generators | cores |
|---|---|---|---|---|---|---|
| A | 7 x 4 | 24 x 2 | 20 x 4 | 39 x 4, and 3 x 8 for the exchange | 8 x 8 | 400 |
| B | 7 x 8 | 12 x 3 | 16 x 6 | 21 x 8 | 5 x 8 | 396 |
| C | 7 x 6 | 24 x 2 | 16 x 5 | 20 x 8, and 3 x 7 for the exchange | 6 x 8 | 399 |
| D | 7 x 6 | 24 x 2 | 16 x 6 | 21 x 8 | 5 x 8 | 394 |

For the final runs two machines of D were left out, since their hosts took 40% of their time. One of the executors' took a sequencer.

## What broke

A build with probes counted messages by kind, and timed each step of a slot on all machines.

| what, and how we knew | what changed | effect |
|---|---|---|
| A gap of over 56 ms between slots passed for a pause. So every wait fell to its least just when sequencers were slowest. Gateways sealed 573 batches in 321 slots, and each executor resent 79 reports to all sequencers | after a slot with batches, a long gap counts as the longest interval, and resends wait longer with it | with the next row but one: report shares fell from 42,000 to 28,000 a second, and all was served |
| The log once stood for 3 s, while sequencers' turns took over 100 ms. By the code, each then relays every resent share to each leader. This may be 0.1.0's unexplained p99 of 1,105 ms, which also began with fresh memory and timeouts | only one sequencer relays a resent share | not measured by itself. No later pause on these fleets passed 0.6 s |
| 2,700 followers a second left a sequencer that was only busy | their patience grows by four times the stretch, not two | 500 a second |
| The benchmark called `Status` whenever slots were 20 ms apart, and gateways then probed executors 12,000 times a second | it asks for the registry's slot, and for roots at a bounded rate | 400 a second |
| Each of a client's streams had a frame every 2 ms | the pace grows with the number of gateways | with two other changes, gateways' packets fell from 44,700 to 36,000 a second, and generators' from 37,700 to 18,800 |
| Votes were quick, so the interval stayed at 16 to 24 ms while nearly every report missed its block | [the interval follows late reports](slot-pace.md#following-late-reports) | in a prototype of that, executors took 62 cores in place of 75, and the p99 was 613 ms in place of 691 |
| A killed gateway's share of the exchange moved to one other gateway, which refused work for 3 s | the senders of a busy chain fail over to different gateways | no `overloaded` in [the run with faults](#five-machines-lost) |
| At 2 KB slow gateways refused 4 to 6% while others had room | a retry after `overloaded` goes to the next gateway | not measured by itself |
| A gateway on one core began 2,400 handshakes at once | links open in waves | see [Width](#width) |

## Why the p99 is missed

Median times after a leader begins to build a block, on fleet C with slots of 48 ms:

| built | proposal received | notarized | final | slice received | report sent | the exchange's report | report seen in a slice |
|---|---|---|---|---|---|---|---|
| 4 | 12 | 21 | 27 | 34 | 39 | 82 | 115 |

- **A round takes too long.** A block has 250 KB, two thirds of it the signatures and MACs of 400 reports, and its leader sends it
  six times. Each sequencer then writes 170 slices, and the next leader checks some 900 signatures. A report has 9 ms left to be relayed
  and checked, so about half miss the next block. A bundle needs one or two such rounds after its own slot.
- **The exchange is late by a slot.** It runs 2,000 calls for each, and is in 30% of the bundles.
- **No machine has room for a burst.** Executors' machines were 55 to 70% busy, and all 60 processes on one wake at the same moment.
- **The slowest machine sets the p99.** Each gateway has 6% of the traffic. With one whose host took 40% of its time, the median
  hardly changed and the p99 was 1,314 ms.

Shorter slots cost more than they gain, since the nodes already exchange 280,000 messages a second. These were tried:

| design | result | taken |
|---|---|---|
| executors run ahead | a report is in a slice 21 ms sooner, but the exchange falls behind: median 437 ms against 363 | no |
| `batch_slots = 2`, and no grace | 295 against 257 | no |
| a chain's primaries share a sequencer | no gain that could be told apart; "Keep followers with a sequencer that is only busy" has it | no |
| delayed ACKs by `TCP_QUICKACK`, lazy links read every 3 ms, less work on the loop | together about 7% fewer packets at executors, for a system call with each read | no |

Not built: a proposal for each voter with only its own MACs (about 2 ms, by its size), leaders that trust MACs (a lying
executor could then spoil views), and one link for all executors of a machine. The last would remove most packets, and needs a new process on each machine.

**Wrong guess.** We expected the gateways' links to be the limit. With 16 gateways at 2 KB they were not: each sent 210 MB a second, and was 60 to 70% busy.

## Fewer copies from a gateway

A gateway sends 3 copies to storage as shards, and one to each executor. The standby runs late anyway, so a hop costs it
nothing. In "Try relaying pushes to standbys through a primary" a primary passes each push on. Two runs in turn at 2 KB:

| | gateways push to all | a primary relays |
|---|---|---|
| bytes that a gateway's machine sends for each that it takes | 6.9 | 6.0 |
| gateways' cores for each 10,000 a second | 1.23 | 1.19 |
| pushes a second, from gateways and from primaries | 80,500 and 0 | 57,900 and 22,500 |
| served a second; median bundle | 239,800; 564 ms | 234,900; 467 ms |

The second run refused more of the exchange's traffic, which flatters its median. The relay moves bytes and packets from
gateways to executors, whose machines are as busy. And when the relaying primary dies, the standby must fetch its sections from storage just as it takes
over. So it was taken out. Pushing to one primary only would put the hop on every outcome, and [pulling](executor-pushes.md) lost before.

## The first second

On machines that had carried a load before, the first second's median was a fifth above the rest. The first load on new machines was far
worse in each fleet, and lost 3 to 36% of its submissions. We put that down to memory that the host had yet to back, and did not
prove it. The final runs followed four others.

## Five machines lost

A sequencer, two storage nodes of one group, a gateway, and a machine with some 60 executors were cut off after 8 s, to the end of the load.
Each sequencer leads once in seven slots. The slowest bundle of those seconds took 3.1 s, and for three seconds the p99 was 1.3 to 1.7 s, where it had been 0.6.
The lost machine had a replica of the second busiest chain. Another of its replicas was on the busiest machine, at 81%, and the chain now had to wait for it. After 13 s
it had fallen behind, and 24,118 submissions were refused. The target of 500 ms is missed even without the fault.

## One exchange

With executors on 8 cores each, the serial calls took about 65% of their thread at 95,000 orders a second, and over 90% at 125,000. Refusals then make it worse:
offered 150,000, the chain served 104,000 a second at first, and 52,000 after 18 s. Orders whose cancels are refused stay in the book, which is the likely cause.

## The interval was too eager on separate machines

At 40 chains the machines were a quarter busy, yet the interval grew to 39 ms. Release 0.1.0 had a bundle p99 of 93 ms there, on other machines, and these runs 219.
[The rule has since changed](slot-pace.md#following-late-reports), and the sizes have not been run again.

## The generators

Five take 60 to 70 µs for each submission, about a quarter of it in checking answers. After a minute's load the first needs up to 60 s to collect the others' rows, 120 to 150 s to look up
18,000 aborted bundles, 12 s for the audit and 85 s for the checks. We did not find out why those lookups are so slow.

## Width

400 chains with 200,000 users at 2,500 a second, on 255 machines of one core: one for each of 7 sequencers, 24 storage nodes and 8 gateways, and 216 for the executors.
We asked for no more, since past 256 machines the tunnel delays first packets by seconds. Nodes were killed, and started 2 s later. Times are in seconds
from that start. These runs made no checks.

| restarted | links open | ready: median, last | first outcomes | the full rate | served, of the whole run |
|---|---|---|---|---|---|
| all executors | at once | 8.4, 12.0 | 6 to 8 | 12 to 14 | 82% of 40 s |
| all executors | in waves | 9.3, 13.3 | 6 | 14 | 80% of 30 s |
| all other nodes | at once | 9.3, 11.5 | 10 | 10 to 12 | 88% of 40 s |
| all other nodes | in waves | 7.5, 9.7 | 7 | 8 | 68% of 26 s |

Other changes lie between those builds too, and the fleets differ. An executor has too few links for waves to matter. The sequencers' machines were 70 to 94% busy,
and the node itself got a fifth of its core; the rest went to the tunnel, the kernel and the host. In the second run bundles took 1.5 s before the restart, and over 2 s at its end.

## Every run

400 chains and 250,000 small submissions a second, unless a row says otherwise. Unless it says so, runs lasted 10 to 15 s, and made no checks.
At 400 chains fleet A had 20 million users, and the others 2 million. Where over 1% of the bundles went unserved there is no p99.

| fleet | variant | served a second | bundle median | p99 | cores of the nodes |
|---|---|---|---|---|---|
| A | as it was; the first load on these machines | 161,000 | 3,085 |  | 82 |
| A | the same again | 217,100 | 1,040 |  | 97 |
| A | 2 KB | 245,800 | 856 |  | 119 |
| A | 125,000 offered | 125,000 | 249 | 541 | 74 |
| A | `slot_micros` of 40,000 | 250,000 | 378 | 1,314 | 101 |
| A | 8 gateways | 233,700 | 678 |  | 84 |
| A | 125,000 offered, sequencers on 8 cores | 125,000 | 194 | 479 | 78 |
| B | long gaps count as a stretch; the first load | 243,200 | 471 |  | 112 |
| B | as it was | 245,700 | 386 |  | 114 |
| B | the stretch, later resends, patient followers, primaries sharing a sequencer | 250,000 | 278 | 662 | 118 |
| B | and frames every 5 ms, links read every 3 ms, delayed ACKs | 250,000 | 257 | 553 | 113 |
| B | an interval of 6 rounds of votes, and `GOGC=800` for sequencers; the log stalled for 3 s | 200,200 | 413 |  | 74 |
| B | `batch_slots = 2`, and no grace | 250,000 | 295 | 713 | 110 |
| B | 6 rounds; the first load at 2 KB | 220,900 | 503 |  | 114 |
| B | the same, with pushes relayed | 250,000 | 403 | 1,013 | 117 |
| C | the interval follows late reports; 2 KB; the first load | 190,400 | 1,370 |  | 105 |
| C | it follows votes | 242,500 | 882 |  | 108 |
| C | it follows late reports | 250,000 | 584 | 1,356 | 105 |
| C | and patient followers, shared sequencers, delayed ACKs, less work on the loop | 250,000 | 528 | 1,095 | 100 |
| C | late reports; a sequencer, 2 storage nodes and a gateway killed | 247,900 | 499 | 1,541 | 101 |
| C | sequencers moved to calmer machines; 2 KB | 239,800 | 564 |  | 117 |
| C | the same, with pushes relayed | 234,900 | 467 |  | 111 |
| C | small | 250,000 | 322 | 613 | 94 |
| C | small; the interval follows votes | 250,000 | 345 | 691 | 110 |
| D | final code; 2 KB; the first load | 214,100 | 781 |  | 119 |
| D | small; a sequencer and a gateway lost 40% of their time to their hosts | 250,000 | 363 | 1,314 | 100 |
| D | the same, with `run_ahead = "always"` | 250,000 | 437 | 1,388 | 110 |
| D | 2 KB, without that | 250,000 | 569 | 1,602 | 119 |
| D | final: 20 million users, 60 s, all checks | 250,000 | 405 | 909 | 96 |
| D | final: the same at 2 KB | 249,300 | 635 | 1,607 | 121 |
| D | final: five machines cut off, 24 s, all checks | 249,000 | 435 | 2,315 | 92 |
| D | final: 40 chains | 25,000 | 133 | 219 | 8 |
| D | final: 100 chains; a gateway lost half of its time to its host | 62,500 | 217 | 788 | 20 |
| D | final: 200 chains; the same gateway | 125,000 | 267 | 629 | 44 |
| D | 40 chains, on other machines | 25,000 | 120 | 190 | 10 |
| D | the same, with a calmer interval | 25,000 | 84 | 136 | 13 |
| D | one exchange, 150,000 offered, 20 s; times of orders | 65,700 |  |  | 29 |
| D | one exchange, 95,000 | 95,000 | 65 | 114 | 19 |
| D | one exchange, 75,000 | 75,000 | 61 | 165 | 16 |
| D | one exchange, 125,000 offered | 116,700 | 318 |  | 27 |

A second run of one exchange at 150,000 was stopped before it gave a result.
