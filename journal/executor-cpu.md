# Where the executors' time goes

**Problem.** At peak the 120 executors took half of all the nodes' CPU time, and more than the 5 cores that a budget of
10 leaves them. With small submissions they decide the network's capacity.

All figures are from 32-core AMD EPYC virtual machines with slots of 10 ms. Their hosts were shared, and the same commit
took from 7 to 11.5 cores for its executors, so only figures in one row can be compared.

| share of the executors' profiles | `peak` | 19 of its quiet chains | `one-exchange` |
|---|---|---|---|
| users' signatures | 30% | 20% | 51% |
| sockets, TLS and Go's scheduler | 22% | 31% | 4% |
| running calls | 9% | 8% | 13% |
| state tree | 7% | 5% | 12% |
| coding sections again | 6% | 5% | 2% |
| signing outcomes and reports | 3% | 4% | under 1% |

Nothing else passes 3% but allocation, which is 8% and spread over all of these. A replica of the busiest chain spends
54 µs on a call. At that price all replicas would need 4.4 cores. The rest is paid by the slot: a replica of a quiet chain
wakes about four times in each, with cold caches, for one or two calls.

## Chosen then: two replicas check a section for three

A [standby](standby.md) has since replaced this.

A section's root picks a quorum of replicas, which check its digests and signatures and tell the others. An excused
replica still codes the section again. The argument: a quorum includes a correct
replica, and an excused one that hears less checks the section itself. The gateway's own check cannot be one of the two,
since a gateway and an executor may lie together.

| executors, commit 31bba67 against 9789bcc | each checks all | shared |
|---|---|---|
| `peak` for 12 s, cores, two runs in turn | 11.6, 10.7 | 10.4, 10.3 |
| `one-exchange` for 8 s, cores, one run | 7.0 | 5.9 |
| the same, p99 to final (ms) | 128 | 150 |
| `small-and-many` for 6 s, µs a final submission, one run; both shed over half of the load | 268 | 240 |

At peak, 71% of the legs were checked twice only; the others are in sections of fewer than 8 entries, where two messages
would cost about as much as the checks (reasoned, not tuned). On one exchange it was 98%, and on a saturated machine 46%,
because late peers are not waited for.

**Cost.** A slot whose peer has just died waits 5 ms and 50 µs an entry, once. A liar can repeat that every 200 ms. And
if two replicas lie, which is past the limit, they can lead the third into accepting a forged call.

**What failed.** At first any late word made a replica rely on its peers again, so a slow peer was waited for five times
a second. Now their words must come within 10 ms of each other. The simulator's first attack sent a sound copy ahead of
the forged one, which used up the id, so the planted bug `one-peer-checks-for-all` was first caught by seed 192. With
distinct ids it was seed 12.

## Tried and left

These were compared within one run of `peak`, by giving each chain's three replicas different programs. Identical
programs differed by 0.6%.

| variant | CPU time | |
|---|---|---|
| tables kept for the 4,096 most frequent signers (commit 481f884) | +0.5%; gateways +4% in runs in turn | a hit saves a quarter of a check in a loop, where the tables are in the cache. I expected 3% in all |
| profile-guided build | +5% | I expected a gain, and did not find the cause |
| huge pages for Go's heap | -3%; -5% on another host | needs the heap's addresses, which Go does not give, and 2 to 4 MB more a process |

Not built:

- **[Eight signatures at once with AVX-512](signature-checks.md).** I estimate 5 µs a check in place of 15 to 45, for gateways too, which is the
  largest gain left. No library that we could use has it, and roots should not depend on curve arithmetic of our own.
- **Updating the tree only every few slots**, with a hash of the changes in between: about 3%, by estimate, and each
  snapshot would need the old values too.
- **A third replica that runs late and in bulk**: up to a fifth, by estimate. But every answer would then wait for the
  slower of two replicas and not the middle one of three. With one replica of every chain killed, executors took 8.5
  cores against 11.2, and hot bundles' p99 was 382 ms against 268 (one run each, on a slow host).

## Serial against parallel calls

Calls stay serial. At 50,000 orders a second on a quiet host, running them took 0.30 of a core in each replica, and the
root 0.24 on another goroutine. Signatures took three times what the calls did, and are checked in parallel already.

The margin is smaller than that suggests. One program (before checks were shared) had a p99 of 72 ms on that host, and
346 ms an hour later, when every stage took 1.7 times as long. Commit 6e44a9c then had 241 ms, and 309 ms over the full
30 s; one of its runs shed 4%. Offered 100,000 a second there, it finished 47,000: calls took 0.64 of a core, and
[rounds of reads](executor-reads.md) stop them for part of the rest. So on a slow machine the serial stage is the
limit. A parallel runner was not built. Orders on one book depend on each other, so it could only spread the 20 markets,
and reads that run beside the calls would be the smaller change.

That run also showed a chain that had fallen behind spending 9% of its time on moving its queue of reads, once for each
new read. Moving it once for each message raised 35,000 a second to the 47,000 (one run each).

## Memory and idleness

With 20 million users `peak` passes all checks, with 40 million keys in each set of replicas. Executors then hold 30.6 GB
against 10.1 GB with 2 million, which is about 190 bytes a key.

In `idle-chains` an executor's time goes to waking. Pebble's default compaction scheduler did that ten times a second,
and was replaced by its variant without a timer. The 300 executors took 0.69 cores before, and 0.65 on a slower host after.
