# When a gateway seals

**Problem.** The same program gave a bundle p99 of 82 ms in one run at peak and 123 to 183 in the next, on one machine.
In the slow runs a certificate waited 17 to 20 ms for its slot, against 7.

All figures are `peak.toml` cut short, on virtual machines with 32 vCPUs.

**Cause.** A gateway learnt its beat from misses: a step earlier for each, and a creep of 0.25 ms a second later. A log of
the estimate showed a frozen or killed leader moving it by 4 to 6 ms, which took half a minute to undo. Any busy second
did the same. Probes then showed why that costs more than the wait: sealed 8 ms early, batches were synced by storage
just while the sequencers synced their votes on the same disk. Slower votes made more misses, so the state kept itself.

## A fixed lead, to see what could be had

On a machine with other work, three runs of 10 s each, in turn:

| sealed before the slot | bundle p50 (ms) | p99 |
|---|---|---|
| as learnt from misses | 68, 78, 93 | 158, 177, 193 |
| 12 ms | 69, 71, 72 | 140, 140, 144 |
| 9 ms | 52, 67, 68 | 89, 127, 147 |

So a beat should not chase the tail. But a fixed lead needs clocks that agree.

## Chosen: the leader tells the time

A leader sends a reading of the slots' clock to the gateways in its block (`wire.Clock`). A gateway keeps the latest for
each seat, allows for the link's round trip, and uses the median. It seals the median time of storing and an eighth of
an interval ahead of that; the leader's grace takes the slower batches. Nothing is left of a hiccup after it ends, and
a liar moves nothing. The old way is in commit 5aa4aee.

On a quiet machine, in turn, the p99 was 85, 89, 92, 94, 97 and 100 ms before, and 83, 92 and 94 after (169 in the
machine's very first run). That is within the noise, as expected: the gain is that a slow state does not last.

Two faults of the grace showed in the same log. A gateway that missed one slot lost its grace for the next four, and a
leader that a timeout had made proposed an empty block while it was still checking the certificates.

**Considered.** Limiting each step, or speeding the creep: both still need misses to find the edge, and each miss costs
a batch 16 ms. The least delay of slots as a clock: it includes three hops and two syncs, which differ by network.

## Measuring within one run

The host's other tenants moved a whole run by more than any setting did. So variants took turns of 500 ms in one run of
45 s, in a build of its own, and each was given the submissions that began and ended in its turns. Medians and p95 then
repeat within 1 ms on a quiet host. A p99 still follows single stalls. None of these was kept:

| variant | bundle p50, p95 (ms) | cores, with the generator |
|---|---|---|
| as it is, in the two runs | 53.4, 72.7; 53.2, 72.5 | 21.8; 21.7 |
| sealing 2 ms earlier | 54.8, 74.1 | 21.8 |
| 2 ms later | 53.0, 72.6 (57.2, 79.6 against 56.4, 76.9 on a busier host) | 21.4 |
| 4 ms later | 56.6, 79.6 | 21.4 |
| a grace of 7.8 ms | 53.3, 72.4 | 21.7 |
| streams paced at 1 ms, not 2 | 53.2, 73.7 | 22.6 |
| storage waits 0.25 ms for other batches, not 2 | 53.5, 73.5 | 22.0 |
| signatures checked 3 ms before the beat | 53.4, 72.8 | 21.9 |
| replicas share the checks of 3 entries, not 8 | 53.2, 72.7 | 21.6 |
| replicas share no checks | 54.1, 73.2 | 22.2 |

Fewer processors for each node were tried in the same way, on a host too busy for a clear answer: gateways, executors,
or sequencers and storage saved 0.2, 0.2 and 0.5 cores in one run, and nothing in another. They stayed as they are. Reno
in place of BBR on one machine gave a p99 of 94 and 117 ms against 95 and 122 in whole runs, which is within the noise.
Near links leave BBR too, since one rule is simpler and [separate machines gained](scaling.md).

**Wrong guesses.** That collections made the tail: they were near 3% of all samples of a stage and 7 to 31% of the
slowest 3%, so they add to it and do not make it. That shorter slots would now win: at 13 ms the p99 was 131, 93 and 88
and at 12 ms 114, 103 and 103, against 83 to 94 at 16, for 1 to 2 more cores.
