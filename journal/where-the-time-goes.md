# Where the time goes

The main job is `workloads/peak.toml` at full size: 143 processes and the generator on one machine of 32 vCPUs (AMD EPYC, one virtual disk). The number that counts is the bundles' p99.
Each table is from one run of `harborline-bench run --profile steps`, with 2 s of warming up and 6 s of load, of which the last 4 s are traced. The benchmark's page defines the columns.

## The limit

| part | ms | how it is counted |
|---|---|---|
| the way | 6 | A bundle with a deciding leg needs 13 messages and 2 syncs in a row. On this machine when idle, a message takes 0.3 ms and a sync with its round 1.2 |
| the work of one beat | 2 | By counts times warm unit costs, the nodes need 3.3 cores for the submissions and 52 ms for each beat. That is spread over 32 cores |
| the wait for a seal | 2.3 | The shortest beat at which that work fills 80% of the cores |
| **all** | **10** | With the costs as measured (7 cores, and 118 ms a beat) and 70% of 30 cores, the same count gives **20** |

## First table: before any change

The host was calm: it kept the processors waiting for under 2 s in each run. In turn with these, 9e40df52 had 53, 81 for bundles and 34, 48 for transactions, on 14.0 to 14.5 cores.

| p50, p99 in ms | thrifty trains, as by default | whole trains, forced |
|---|---|---|
| **bundles** | **55, 81**: 8 times the limit | **43, 68** |
| transactions; reads | 36, 53; 20, 33 | 41, 63; 17, 33 |
| cores; threads that wait for a core, on average | 15.4; 14.8 | 18.5; 14.9 |
| a bundle's stages: in the client | 0.3, 3.8 | 0.3, 3.1 |
| admission; until the seal | 0.1, 3.6; 8.9, 18.1 | 0.1, 3.4; 8.6, 18.6 |
| until certified; until saved | 7.6, 12.8; 8.4, 19.3 | 7.5, 13.9; 15.3, 33.9 |
| until its legs have run; until its outcome | 6.3, 28.6; 17.3, 26.8 | 4.6, 18.1; 1.9, 22.6 |
| the ways to the gateway and back | 1.8, 8.4 | 1.6, 8.3 |

Below, times are from the phase's start, for the typical batch or block and for the slowest 1%. "Spent" is the share of computing, sending, disk and waiting of the first 90% of the nodes.
"Last" is how often the last node had lost most to each of those four.

| thrifty | from | nodes | half done | 90% done | all done | spent, % | waiting for | last, % | most often last |
|---|---|---|---|---|---|---|---|---|---|
| seal | its time | 1 | | | 2.3, 7.0 | 89, 8, 0, 3 | | | |
| receipts | the seal | 12 | 5.1, 10.0 | 5.9, 12.1 | 6.4, 13.4 | 18, 3, 44, 35 | shards, and the other gateways' | 15, 6, 52, 27 | none stands out |
| certificate | the seal | 1 | | | 6.4, 12.2 | 43, 39, 0, 18 | receipts | | |
| proposal | the seal | 1 | | | 9.4, 18.3 | 52, 8, 2, 38 | the last certificate and reports | | |
| block checked | the proposal | 7 | 0.9, 2.5 | 1.4, 4.0 | 1.4, 4.0 | 42, 0, 0, 58 | the proposal | 41, 0, 0, 59 | sequencer 6, 30% |
| votes, until final | the proposal | 7 | 3.7, 7.7 | 4.7, 9.5 | 4.7, 9.5 | 36, 10, 25, 29 | others' votes | 27, 13, 28, 32 | sequencer 6, 20% |
| gateways see it | final | 4 | 1.1, 5.9 | 3.1, 10.3 | 3.1, 10.3 | 56, 30, 0, 14 | the slice | 55, 31, 0, 14 | gateway 2, 30% |
| executors' results | final | 78 | 5.4, 9.8 | 7.1, 12.0 | 9.5, 19.0 | 25, 1, 40, 34 | the slice, and a core | 29, 1, 40, 30 | one of the exchange's, 7% |

| whole | from | nodes | half done | 90% done | all done | spent, % | waiting for | last, % | most often last |
|---|---|---|---|---|---|---|---|---|---|
| seal | its time | 1 | | | 1.6, 6.5 | 93, 4, 0, 3 | | | |
| receipts | the seal | 12 | 5.1, 9.4 | 5.9, 11.4 | 6.4, 12.2 | 18, 2, 47, 32 | shards, and the other gateways' | 14, 4, 63, 18 | none stands out |
| proposal | the seal | 1 | | | 4.1, 18.1 | 36, 13, 7, 44 | the last gateway, and the train before | | |
| batches run ahead | the proposal | 48 | 2.8, 5.7 | 4.4, 8.9 | 6.3, 13.2 | 41, 2, 10, 48 | the slice, and a core | 48, 1, 7, 44 | the busiest card chain, 10% |
| verdicts run ahead | their proposal | 2 | 1.0, 3.2 | 1.4, 6.0 | 1.6, 6.7 | 24, 1, 18, 57 | the slice | 46, 1, 8, 44 | one of the exchange's, 41% |
| votes on verdicts | their proposal | 7 | 1.5, 11.7 | 3.4, 14.7 | 3.4, 14.7 | 34, 17, 33, 15 | proofs | 43, 24, 23, 11 | sequencer 5, 20% |
| batches final | the proposal | 7 | 15.3, 23.0 | 16.7, 25.0 | 16.7, 25.0 | 30, 17, 12, 41 | 2.6 later blocks, and votes | 39, 21, 10, 30 | sequencer 6, 19% |
| gateways see it | final | 4 | 1.2, 5.6 | 2.9, 10.4 | 2.9, 10.4 | 48, 29, 0, 23 | the slice | 40, 29, 0, 31 | gateway 1, 33% |
| executors' results | final | 78 | 4.9, 8.7 | 6.8, 11.6 | 8.7, 21.6 | 22, 2, 39, 37 | the slice, and a core | 20, 0, 50, 30 | one of the exchange's, 6% |

**What it shows.**

- **Mostly nodes wait for each other.** Half of the machine is idle, and yet 15 threads wait for a core on average: all executors wake at one moment. Thrifty trains spend two whole beats waiting for the next block.
- **The long tail is short.** From 90% to the last node is 0.5 ms for receipts, and about 2 ms for executors. No node is last in more than a tenth of the large phases, so there is no slow machine, and no fault.
  The last executor has more work (the busiest card chain), or its note came last to the one disk, which takes 80 of them at once.
- **A whole train takes a whole beat,** so the next one waits for it (18 ms in the slowest 1%), and its results compete with the next one's run ahead. Transactions wait for verdicts that they do not need.
- **Gateways are busy** for over 80% of the time in which their batch is stored, and when a slot reaches them.
- **The executors' tail file is not the cause.** With and without it, thrifty trains had a p99 of 80.5 and 81.1, and of 78.1 and 82.1. On a busy host it was 210 and 197. It costs 0.1 to 0.3 cores, and stays.

## Second table: with [lean trains](lean-trains.md) and packs

The peak still runs thrifty trains. This run was calm (the host kept the processors waiting for 2 s), and ended before the first pack.
**Bundles took 55, 79, which is 8 times the limit.** Transactions took 36, 53 and reads 19, 32, on 15.7 cores, while 15.4 threads waited for one. Only 0.07% of the bundles needed a further block.

| | from | nodes | half done | 90% done | all done | spent, % | waiting for | last, % | most often last |
|---|---|---|---|---|---|---|---|---|---|
| seal | its time | 1 | | | 2.1, 7.9 | 87, 10, 0, 3 | | | |
| receipts | the seal | 12 | 5.4, 9.2 | 6.1, 10.9 | 6.6, 12.9 | 18, 2, 46, 34 | shards, and the other gateways' | 16, 5, 50, 29 | none stands out |
| sequencers hear | the seal | 3 | 7.2, 12.9 | 7.6, 15.0 | 7.6, 15.0 | 23, 11, 5, 61 | the certificate | 49, 13, 3, 36 | none stands out |
| proposal | the seal | 1 | | | 10.0, 19.2 | 55, 9, 2, 34 | the last certificate and reports | | |
| votes, until final | the proposal | 7 | 3.7, 7.9 | 4.8, 9.0 | 4.8, 9.0 | 36, 10, 25, 29 | others' votes | 25, 15, 31, 29 | none stands out |
| gateways see it | final | 4 | 1.1, 5.2 | 3.9, 10.2 | 3.9, 10.2 | 52, 36, 0, 11 | the slice | 46, 41, 0, 13 | none stands out |
| executors' reports | final | 50 | 2.6, 3.7 | 4.7, 6.6 | 6.9, 12.7 | 41, 1, 0, 58 | the slice, and a core | 39, 1, 0, 60 | one of the exchange's, 11% |
| executors' results | final | 78 | 5.6, 9.0 | 7.5, 10.4 | 9.6, 14.1 | 25, 1, 42, 32 | the slice, and a core | 32, 0, 38, 30 | one of the exchange's, 10% |

The same machine gave these in turn. The host's wait in seconds is in brackets.

| bundles; transactions; cores | 9e40df52 | now |
|---|---|---|
| `peak` | 56, 87; 37, 55; 15.1 (5). 68, 129; 45, 83; 15.4 (23). 53, 79; 34, 47; 13.9 (0) | 57, 153; 38, 102; 16.0 (5). 56, 81; 37, 54; 15.8 (2). 55, 79; 36, 53; 15.7 (2) |
| `peak` for 24 s, so with packs at work | not run | 75, 178; 52, 118; 17.1 (97) |
| `half-peak` | 51, 73; 32, 44; 10.4 (2) | 45, 71; 32, 47; 13.6 (2). 43, 70; 31, 44; 13.8 (1) |
| `light` | 17, 39; 9, 16; 3.5 (0) | 10, 14; 9, 14; 3.5 (0) |
| `full-small`, final a second | 102,600 (3), and over 1% of bundles failed | 97,100 (0), likewise |

The 153 was not traced. `half-peak` had taken 31, 46 with lean trains forced and no packs. Its median here lies between lean and thrifty, so packs' bursts probably made it waver.
Lean trains now last up to a load of 62% in place of 54%, and return from 48% down in place of 44%. With only the first of those, a busy host still left `half-peak` mostly thrifty.

Longer runs then met a calm host, which kept the processors waiting for 0.4 to 3.6 s in each. Packs were at work in them.

| bundles; transactions; cores | 9e40df52 | now |
|---|---|---|
| `peak` for 25 s | 54, 81; 35, 50; 14.3. 53, 79; 34, 50; 13.8. 53, 80; 34, 49; 13.8 | 54, 80; 35, 55; 15.7. 53, 78; 35, 52; 15.7. 54, 79; 35, 54; 15.7 |
| `half-peak` for 15 s, with the new limits | not run | 42, 69; 32, 48; 15.4. 36, 64; 29, 43; 15.0. 36, 61; 28, 43; 14.9 |

So paced packs seemed to cost `peak` 0.75 cores, and nothing at the p99. [Longer runs showed over 3 cores](packs-at-the-peak.md). `half-peak` is at about 0.88 of the release's 73, where the target is 0.7. To find out why, its variants then took turns, for 13 s each:

| `half-peak`: bundles' median, p99 (cores) | first round | second | third |
|---|---|---|---|
| by default, without packs | host busy | 50, 301 (15.2) | 33, 51 (13.3) |
| lean trains forced | host busy | 48, 170 (16.3) | 45, 78 (16.4) |
| lean trains forced, without packs | 52, 85 (15.6) | 45, 79 (15.6) | 42, 67 (15.4) |
| whole trains forced | 42, 88 (18.6) | 30, 47 (15.6) | 35, 75 (18.1) |

The guess was that packs or a wavering choice of train were to blame. But the same work took a sixth more processor time in some runs than in others, with no wait for the host, and the p99 followed that.
The two fast runs met the target, one of them with packs. So this series settles nothing but that the machine's speed matters more than either.

## Third table: with [packs in lots](packs-in-lots.md)

These are of b2d2efa8, on an idle machine that was quicker than those above. The trace is of 10 s in the middle of a whole `peak`, with packs at work. Most trains were thrifty, and some whole.
**Bundles took 41, 66, which is under 7 times the limit.** Transactions took 25, 43, on 13.5 cores, while 7.8 threads waited for one. [The fleet's tables](peak-for-minutes.md) have packing's own phases.

| a bundle's stage | client | admission | until the seal | certified | saved | legs run | outcome | the ways |
|---|---|---|---|---|---|---|---|---|
| p50, p99 | 0.2, 2.4 | 0.1, 0.9 | 8.2, 15.5 | 4.0, 9.7 | 3.7, 12.9 | 4.6, 24.1 | 16.7, 23.7 | 1.6, 7.5 |

| | from | nodes | half done | 90% done | all done | spent, % | waiting for | last, % | most often last |
|---|---|---|---|---|---|---|---|---|---|
| seal | its time | 1 | | | 0.9, 2.6 | 94, 1, 0, 5 | | | |
| receipts | the seal | 12 | 3.0, 6.4 | 3.3, 7.6 | 3.4, 10.4 | 23, 2, 53, 22 | shards, and the other gateways' | 25, 10, 45, 20 | none stands out |
| proposal | the seal | 1 | | | 4.1, 7.4 | 21, 1, 0, 78 | the last gateway, and the train before | | |
| batches final | the proposal | 7 | 2.2, 11.5 | 2.3, 11.5 | 2.3, 11.5 | 28, 10, 22, 40 | later blocks, proofs and votes | 41, 14, 15, 31 | sequencer 6, 24% |
| gateways see it | final | 4 | 0.4, 3.1 | 0.6, 5.6 | 0.6, 5.6 | 60, 6, 0, 34 | the slice | 41, 1, 0, 58 | gateway 3, 32% |
| executors' reports | final | 46 | 1.4, 2.1 | 2.7, 4.4 | 3.6, 6.9 | 42, 2, 0, 56 | the slice, and a core | 52, 1, 0, 47 | one of the exchange's, 15% |
| executors' results | final | 78 | 3.7, 6.6 | 4.8, 7.8 | 5.4, 10.9 | 23, 2, 45, 30 | the slice | 20, 1, 42, 37 | none stands out |

| on that machine, one run each | bundles' p99: at first | in the middle | at the end | slowest bundle | cores |
|---|---|---|---|---|---|
| 0ff1cade: 15, 35 and 25 s, with `perf` for 10 of the middle ones | 68 | 155 | 326 | 561 | 16.4 |
| b2d2efa8: 20, 70 and 60 s | 65 | 68 | 67 | 120 | 13.9 |

Those two were two hours apart, and the cores mostly show the machine's drift: minutes after the second, a whole `peak` there took 51, 83 on 16.1 cores, just after 9e40df52 had 61, 152 on 14.1.

**On a slower machine the targets are missed.** These whole runs were in turn, with the host's wait in seconds in brackets.

| `peak` | bundles | cores: all; storage; executors | wakeups a submission |
|---|---|---|---|
| 9e40df52 | 53, 79 (7); 54, 83 (6); 53, 80 (1) | 13.8, 14.3, 13.7; 1.1; 8.3 to 8.6 | 1.9 |
| 472214ae | 58, 96 (15); 57, 90 (8); 58, **344** (3) | 18.2, 18.1, 17.9; 3.8; 9.3 to 9.5 | 2.85 |

That is 1.3 times the cores, where 1.1 was wanted. Packs are 2.7 of the 4.2 further ones, and nearly all further wakeups. Every other role is a tenth dearer beside them, presumably for shared cores and caches, since it is level without packs.
The 344 came from five stalls of 0.2 to 0.6 s in the last 9 s. It was that machine's sixth run, as was an earlier slow one, so a limit of its host on writes is a guess. The quicker machine's writes took 0.2 to 0.7 ms in each of 150 seconds.

| whole `rush-on-one-market`: committed, worst 5 s | 0ff1cade | with the changes |
|---|---|---|
| a slower machine; the host's wait was 1 to 3 s | 83.6%, never; 100%, 653; 100%, 344 | 100%, 1,185; 99.89%, never; 100%, 611 |
| the quicker one: all committed | 210, 123, 136 on 15.8, 13.6, 13.4 cores | 143, 107, 120 on 13.8, 12.6, 13.8 |

So on the slower one two pairs of three got worse. Storage took 2.2 cores there in place of 1.6, since lots are packed within the rush. I also suspected the [heap's new governor](fresh-memory.md), but it made no difference in three calm pairs of whole rushes.
All committed, with a worst 5 s of 525, 567 and 339 under the old one, and 531, 484 and 580 under the new. Four pairs on busy hosts (27 to 493 s) decided nothing: five runs passed their time limit, the new one committed 96.6 and 97.8%, and the old one once 100%.

| whole runs in turn, on a slower machine; the host's wait was 1 to 2 s, and 8 in the first | 0ff1cade | 58111d63 |
|---|---|---|
| `half-peak`: bundles | 48, 84; 37, 67; 39, 68 | 31, 65; 29, 60; 30, 63 |
| transactions | 34, 59; 29, 45; 30, 46 | 33, 46 each time |
| cores | 16.1, 15.0, 15.1 | 13.9, 13.8, 13.9 |
| `leader-changes`: the worst 5 s | 175, 541, 145 | 202, 423, 140 |

So the new modes of trains, with all else, won three pairs at half of the peak. The second pair of `leader-changes` was slow for both builds, so its cause is no new one.

## What stands in the way

1. **Three beats.** A thrifty bundle with a deciding leg waits up to 16 ms for its seal, and 32 for two more blocks. Every way to drop a beat adds rounds, and [was level or worse at the p99](lean-trains.md#why-the-peak-stays-thrifty).
2. **Bursts of processes.** The last report comes 6.9 ms after a block is final, and executors spend 58% of that time waiting for their slice or a core. With 5 to 7 ms to make the batches final and 4 for two more blocks, a lean train fills its beat.
   Fewer processes, or machines of their own, would change that. Trimming would not.
3. **One disk.** It is 46% of a receipt's time and 42% of a result's.
4. **Packs.** Their stalls came from [freeing blocks](freeing-blocks.md), which is now spread out. That leaves [2 to 2.7 cores](packs-in-lots.md#what-stands-in-the-way), of which 0.55 is the hashing that four vouchers need.
   Whole trains would bring the p99 [from 76 to 65](modes-and-paired-trains.md), for 4 cores more.
