# Where the time goes while machines fail

**Problem.** The worst 5 s of the four fault workloads should have a p99 of 110 ms, and that of `three-zones` 500 ms. At the peak, 5 s have about 7,000 bundles, so 70 slow ones decide it. That is 50 ms of traffic.

**Method.** A build of its own wrote down each bundle's stages, each process's use of the processors and the length of its turns. The workloads were cut to 13 to 24 s, with the same faults, on 32 vCPUs.
Each figure is one run. The host took processor time from most runs, and a calm second had a p99 of 77 to 90 ms.

## The four workloads

These are from before the changes below. A bundle counts as slow from 110 ms.

| event | slow bundles | the slowest, ms | what they waited for |
|---|---|---|---|
| a leader is killed, paused or cut off | under 25 each | p99 of that second: 91 to 120 | one failed view |
| two sequencers return together | 122 | 168 | every stage, a little |
| two emptied storage nodes rebuild | 83, after 4.5 s | 152 | the exchange. Repair had reached its highest rate by then |
| two storage nodes are killed | none | | |
| the exchange is slowed or cut off | 170 to 200, 2 s later | 249 | every stage. Clients fetch its sections to [prove their aborts](proven-aborts.md), which takes storage from 1.2 cores to 3.3, and gateways from 3.3 to 4.5 |
| the exchange returns | 380 | 227 | every stage, while its three executors take 4.4 cores |
| a primary of the exchange is killed | 38 | 161 | its report: 84 ms in `resolving` |
| a primary of a payments chain is paused | 93 | 279 | the same: 105 to 128 ms |
| four nodes start again | 20 to 240 | 181 | every stage |

So the faults themselves cost little, but for a lost primary. **What hurts is the work of coming back,** on a machine that the peak fills to 19 of its 32 vCPUs. From about 25, turns that take 7 ms take 40 to 240,
though the loop computes for only a quarter of that time.

### A standby's shares did not match

The standby took over 40 to 60 ms after a primary's pause, and yet the chain's next report was admitted 180 ms after that. It sent the reports that it had kept back as resends, which name the final basis.
The other primary's shares name their block, and shares count together only on one basis. So both waited for that primary's resend, nine slots later.

A report's first share now names its block, whoever sends it. On a small network, the time from the pause to the next admitted report went from 243 ms to 76.

### Repair sped up until it hurt

It slowed down only when the beat lengthened, by when bundles had suffered. It now also does so while its own machine is crowded. Batches that a node has only missed begin at 8 MiB a second in place of 40.
With a fixed 6 MiB, the worst 5 s of a zone's return did not improve (1,185 and 1,317 ms against 1,082), so repair is not the cause of that.

### After both changes

The host took 2.7 cores on average during these runs, and much more at times. So they do not show what a calm machine gives. The standby's gain is plain in them, and one from repair is not.

| | worst 5 s, before | after | |
|---|---|---|---|
| `leader-changes` | 138 in its worst second | 135 | the two sequencers' return |
| `storage-loss` | 112 | 142 | 81 to 123 in the first 7 s of the repair. It rose later, with the exchange's wait |
| `every-layer` | 157 | 220 | The second with the paused primary went from 251 to 103, and that with the killed one from 154 to 134. Its worst is now the nodes' return |
| `hot-chain-lags` | 174 | not run | nothing was changed for it |

`slow-gateway` had a calm p99 of 55 ms. After 2 s it was 90 with the late gateway, and 79 with the lossy one. That is 1.65 and 1.44 times, where [earlier runs](slow-gateways.md) had at most 1.14.
`crash-under-load` on 6 cores had a `recovery_ms` of 5,249, and sequencers signed after 1.6 s.

## A zone's return

The loss costs a p99 of about 250 ms for one second. With trains, the rest of the cut has 80 to 145. All of the miss is in the 3 s after the return:

| cores | sequencers | gateways | storage | the returning executors | the others | load | all |
|---|---|---|---|---|---|---|---|
| during the cut | 1.5 | 2.8 | 0.6 | 0.3 | 8.3 | 2.0 | 16 |
| the first 0.5 s | 3.6 | 2.3 | 3.8 | 8.7 | 5.4 | 2.6 | 26 |
| the next 2 s | 1.3 | 2.7 | 5.0 | 5.7 | 7.5 | 2.6 | 25 |

- **Old slices had their signatures checked one by one:** 2.5 of the returning executors' first 6.5 s of processor time. A follower now checks only the last of the consecutive slices that one turn brings (`follower/backlog.go`).
  Their first half second went from 8.7 to 11.3 cores to 7.5. The worst 5 s did not move.
- **Storage serves 240,000 small pieces,** at about 50 µs each, and from the disk, since it writes past the cache.
- **Handshakes** take about 3 s of processor time in all.

| guess | what showed it wrong |
|---|---|
| Those reads hold up the disk's syncs | Writes took 0.4 to 0.8 ms throughout. Reading whole records ahead changed nothing that we could see |
| The two gateways that carried the cut are full | The zone with only one gateway does no better, and clients reach all four within a second |
| A slower pace is enough | At 1.3 times the log's pace in place of 2, the first second was no better |

### The pace follows what must be fetched

The work of the return is about 30 s of processor time, and the machine has 3 or 4 cores to give. So it has to take 10 s, and must not begin with everything at once. These are bundles' median and p99 in ms, by the second after the return:

| | first | second | third | fourth | the host took, cores |
|---|---|---|---|---|---|
| twice the log's pace, at once | 728, 1,223 | 366, 945 | 210, 620 | 87, 147 | 0.05 |
| the same, with the two changes above | 917, 1,380 | 735, 1,646 | 614, refusals | 186, refusals | 3 |
| a rest of 0.5 to 1.5 s, and then 1.25 times the pace | 267, 579 | 111, 338 | 148, 279 | 93, 167 | 0.3 |

The host had spoilt the last run's first 5 s, so it has no worst window. One more such run was spoilt throughout.

At 1.25 throughout, a replica would need 28 s, and the next zone is cut off after 14. But only the outage's own sections have to be fetched, since later ones are pushed. So those go at 1.25, and the others at 3, which should take about 9 s.
In the simulator, an outage of 4 s is made up for in under 6. The rest is at most a quarter of the backlog, and a machine with time to spare has none.

**The price** is a longer time with only two replicas of each chain. If one of those fails meanwhile, the pace ends once the log has gone 20 slots without the chain's report.

Not built: the peers could keep the sections that an absent replica misses. That would spare storage its 12 s, and with their word, the signatures too.

## After a crash of all nodes

One run at twice the peak, in seconds after the restart:

| | half | 90% | the last |
|---|---|---|---|
| executors have begun | 0.31 | 0.45 | 0.76 |
| sequencers have begun | 0.55 | 0.91 | 1.04 |
| the other 117 executors have their state | 1.18 | 1.70 | 2.24 |
| sequencers sign | 1.73 | 1.75 | 1.76 |
| the exchange's executors begin its genesis | 1.05 | | 1.22 |
| they end it | 2.28 | | 2.45 |
| they have their state | 2.88 | | 3.12 |

All cores are busy throughout. Executors use 29 s of processor time in the first 1.7 s: 6.3 on the genesis, 4.0 on trees, 4.4 on collecting, 1.9 on handshakes, and 3.4 before `main`.
Of those, 2.3 built the descriptions of all four bundled applications, which are now built when they are asked for.

**The time after the last chain has caught up** is not the clients' retries, of which the budget allows 8,192. The generator shares the machine, and is 0.4 to 0.9 s late when service returns.
That is 20,000 to 45,000 further submissions, and the machine has room for about 30,000 a second.

Not built: saving a large first state once, which might spare the exchange 0.7 s. A checkpoint of slot 0 would change what an empty store means to snapshots, redos and observers.

## A sequencer that is told to stop

It cost a view's timeout, as a crash does. It now says that it is leaving, and works on for two timeouts (`consensus/leaving.go`). Blocks pass over it, its followers move, and it still leads a view that it was given.
In the simulator no view fails, for any of seven seats, near or across regions. Skipping it at once, as a silent member is, would have failed the very block with which a lasting leader hands over.

## Stalls in the simulator

`leader-changes`, cut to 20 s, then ran in turn with 9e40df52. Its worst 5 s took 133, 106 and 409 ms, against 230, 108 and 562. The host was busy in all six runs, and least so in the second pair.

One whole `three-zones` ran with these changes, on a host that kept the processors waiting for 725 s. It was overloaded before any fault, and 81.1% of valid bundles committed, with no violation.
The second zone returned in a calmer spell. Bundles' p99 by second was then 516, 422, 279, 266 and 263 ms, none failed, and all 40 replicas had caught up after 8.5 s.

Three seeds had been put down to two emptied storage nodes that wait for each other. None was that.

| seed | cause | |
|---|---|---|
| 70001052 | Five sequencers had restarted, and forgotten that the first was deposed. They named it, and it handed the lead back, so the log made 12 slots a second in place of 33. It would have given in, but each of its own blocks reset that count | It now counts for each member, and forgets that member's blame |
| 70001329 | The simulator kept one of two gateways on the old release, removed the other, and expected the switch | Its operators now upgrade that one |
| 70001305 | Crowded machines had tripled a beat of 50 ms, and a lying gateway kept closing from beginning. A restarted storage node then waits for a batch's life, which was 40 s | The wait is needed, since that gateway may hold a receipt. It still misses the 20 s |
| 91000180 | A contended bundle was withdrawn at [its second turn](withdrawals.md), 50 slots after its own. That leaves 20 slots for a report after a leg's longest wait, with links of 40 ms and dropped blocks | Left, since that margin is what frees bystanders in time. The seed has since stopped showing it |
| 1000007123 | | Since other changes have moved its schedule, it passes in both builds. [Its cause](trains.md#what-remains) stands |

**Closing with fewer than all peers** would let a node be ready beside a dead or emptied one. A + L + 1 sound peers leave no quorum for an old batch. But a peer on an old disk learns what is closed from a quorum,
which may then have only liars among those. With a quorum of 8 and a zone out, the four that are away, the node itself and three liars are a quorum, so only the 562 slots can tell.
