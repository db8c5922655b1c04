# More load than the network can carry

The gateway's controllers that this page describes have since been [replaced by three rules](gateway.md).

**Problem.** Past its capacity the network should keep finalizing at that capacity, with short waits for what it takes
and a quick refusal for the rest, and be quick again once the flood ends. All runs here were on a shared 32-core machine
with other work on it, one run each. One program finalized from 79,000 to 103,000 a second within ten minutes, so
rates compare well only within a run. The waits by stage changed tenfold, and those are what we went by.

## The first window

Unsaved submissions were limited to the rate of saving times a target delay. With 100 ms a queue model kept all its
goodput, but `overload.toml` got 41,000 a second, so the target became 400 ms (`1bb9129`). We concluded that a saturated
machine adds delay that no refusal takes away. That was half right: much of it was the cost of the flood itself. A first
throttle in the client (`4503e18`) gained nothing and was taken back, probably because the queues below hid its effect.

Reads kept the flood going: gateways asked the exchange's replicas again every 400 ms, and the last phase's reads had a
p99 of 7 s. A chain that owes 256 overdue answers now gets no new reads, which made that 61 ms.

## Five queues that the window could not see

With that version a flood finalized 85,000 a second, but 43% of it was never sent, and it took 6 s to drain.

| queue | how it showed, in a committed bundle's wait | change | afterwards |
|---|---|---|---|
| the stream's buffers, full of what would be refused | client and transit: p50 908 ms | the client sends a quarter more than is served, and refuses the rest itself (`fdba35f`) | 101 ms |
| the exchange, behind the point of saving | running: p99 3.2 s | a window for each chain, from saved to final (`5d07a4c`) | 1.2 to 2.7 s |
| the same, in the flood's first second | served: p99 3.6 to 5.3 s | narrow at the first overflow, and open with 12,000, not 24,000 (`7e69921`) | 1.1 s; running 0.4 s |
| the stream's reader, which took one message for each turn at the core | client and transit at 160,000 offered: p50 0.4 to 1.5 s, and few refusals | messages share an event while the core is slow (`3cbb933`) | 39 ms |
| the generator | generator: p99 0.6 to 0.9 s, whenever its heap grew | it asks the client before it parses, and grows its heap beforehand (`531c851`) | 64 and 125 ms |

The throttle alone made things no better (72,000 a second): the exchange then fell 5 s behind, since its lag is counted
in slots, which took about 100 ms. A window needs no such unit. Only transactions count in a chain's window, so that a
dead chain's bundles cannot fill a healthy one's. `chain_lagging` does not throttle the client, because two controllers
in a row might swing (not tried).

The client's mutex also stayed in its fair mode, which gave `Send` one turn for each message handled. A lock that goes to
whoever is running (`1705906`) took served submissions' p50 from 902 to 486 ms at 160,000 offered.

**The target.** It was changed every 4 s within one flood, that of the chains' windows between 200 and 400 ms:

| target (ms) | 100 | 150 | 200 | 250 (kept), twice | 400 |
|---|---|---|---|---|---|
| final a second, about | 67,000 | 72,000 | 81,000 | 84,000 and 79,000 | 80,000 |
| served, p50 (ms) | 180 to 270 | 260 to 360 | 280 to 440 | 330 to 420 | 600 to 1,090 |

So the model's test allows 300 ms, where it allowed 450 with the old target and 150 at first. Going back to 150 would
cost about a fifth of the goodput.

**Wrong guesses.** Longer beats under overload (48 and 80 ms) gained nothing within a run. We blamed the reader's queue on
the generator three times: collecting its heap more often, spinning for the client's lock, and twice as many clients
each changed nothing or made it worse. These were a few lines each, and were not committed.

**A hang.** In one flood the exchange fell over 5 s behind, so that its outcomes had to be asked for, and 1,104 saved
submissions never got theirs. Each replica dropped some 36,000 questions. By our reading of the code it opened the same
pages again for each message, so its answers came over 2 s from its peers', which is how long a gateway keeps one. Queued
questions now share a search (`06f17cb`).

A pause alone did not bring the hang back, even with shedding taken out and 320,000 in flight: the replicas must also be
short of CPU while they are asked. This did. One exchange chain gets small transactions, at 25,000 a second for 2 s,
310,000 for 4 s and 200 for 54 s. Its executors are paused from second 2 to 12, and slowed from 14.5 to 58.5.

| code | in flight in the pause | in flight at second 59 | unanswered 30 s later | questions that a replica dropped |
|---|---|---|---|---|
| without `06f17cb`, twice | 109,000; 78,000 | 106,000; 56,000 | 142; 15,630 | 3.0; 1.4 million |
| nor the joining of polls (`9e1fe5d`) | 95,000 | 86,000 | 85,506 | 4.3 million |
| with both, three times | 98,000; 121,000; 89,000 | 3, from second 16; 30; 18 on | 0 | 1,400 to 95,000 |

With shedding taken out, and 320,000 to 360,000 in flight, today's code drained by second 36 in one run. In another it took
to the end, and stood still for up to 4 s at a time. So answers can probably still miss each other, at three times the
backlog that shedding allowed here. The benchmark's `no_hang` passed in all these runs, since the outcomes were there
when it looked them up; the hang shows in `outcomes` and the timeline.

## After the flood

A gateway's beat kept the margin that it had learnt in the flood, which added 9 ms to ordering; it now follows the
leader's clock. And each sequencer collected 16 cached pages of large slots every second, which the governor took for
load: it went from 2 processors to 6. The cache now shrinks to 4 pages (`3b95210`). In one pair of runs the sequencers
took 2.5 cores and 1.3 GB against 2.9 and 1.7; any effect on waits was lost in the noise.

## Result

`steps.toml` gives two rates to compare with ([method](../docs/internals/benchmark.md#the-most-that-a-machine-can-carry)). Steps in
one run were chosen over a search across runs, since the machine changes between those. The rate that is sustained is
set by the exchange, and past it the other chains still grow, so the best rate is the stricter one. Each series is three
runs of `overload.toml`, with the steps after the first.

| commit | sustained; best | flood | of the best | served in it: p50, p99 (ms) | bundle p50: first, last phase | p99 |
|---|---|---|---|---|---|---|
| `531c851` | 75,000; 107,800 | 79,300 | 74% | 360, 1,249 | 56, 61 | 101, 118 |
| | | 95,100 | 88% | 394, 1,415 | 50, 54 | 85, 94 |
| | | 102,900 | 95% | 389, 1,179 | 54, 51 | 167, 86 |
| `27949bf` | 75,000; 110,100 | 98,900 | 89.8% | 359, 1,264 | 48, 50 | 71, 75 |
| | | 104,200 | 95% | 390, 1,388 | 53, 52 | 178, 111 |
| | | 107,300 | 97% | 410, 1,102 | 54, 52 | 104, 80 |

Nothing here changed between the two commits. Every submission was offered to the client, a refusal took 1 to 2 ms at
the median and under 400 ms at p99, and the nodes' memory stayed under 17 GB.

A lasting flood costs nothing: with 6 s at 160,000 and at 400,000 in turn, one run finalized 117,300, 120,400, 114,100
and 119,600. What a flood of 10 s loses is its start. About 45,000 submissions are in flight when it ends, and count for
the next phase, which is 4%. And its first seconds are slower, probably while the nodes' heaps and slots grow.

The last phase is also slower without a flood: a bundle p99 of 91 ms against 77, in one run. After a flood it took 3% more
CPU than the first, for a larger state and the storage nodes' scrub, which starts after 30 s.

**Left open.** A client that is itself short of CPU, or has a thin link, queues up to `MaxPending`, and no gateway tells
it to stop. The TypeScript client has no throttle. If a saturated network adds over 250 ms that is no queue, the window
narrows to its floor.

**Growth with time.** Heap profiles of each role at 2, 5 and 7 minutes of 2,000 submissions a second on 3 chains showed
nothing that grew but the state and the buffers of links, which keep their size after a stall. Remembered ids stayed at
a minute's worth. The exchange's state was still growing, ever more slowly, probably as more users traded in more markets.

## On a machine with no other work

| commit | best of `steps.toml` | flood, three runs | bundle p99 (ms), first and last phase |
|---|---|---|---|
| 1fd4399 | 82,400 | 75,800; 68,600; 76,600 | 77 and 75; 89 and 126; 77 and 73 |
| a95e55d | 79,400 | 77,300; 73,500; 70,200 | 81 and 74; 79 and 80; 110 and 80 |

That machine kept up with about 60,000 a second and no more. In each series the lowest flood came while the cores
waited longest for their host, and is under 90% of the best step.

`four-times-peak` and `small-and-many` now report 49,900 and 77,500 a second, where 510767f had 78,800 and 90,900. The
figure counts what is finalized at any time, for each second of load. The earlier version queued the excess (medians of
13 and 5.5 s) and finished it after the load; this one refuses it (1.6 and 1.0 s). These runs also waited 75 s for
the host. On a calmer one, 10 s of `four-times-peak` gave 79,200 with a bundle median of 0.8 s. Commit 5aa4aee then
refused nothing, and finished it all with a median of 3.5 s and a p99 of 7 s, which is no higher a rate.
