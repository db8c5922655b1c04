# Committees of 31 and 100

## The problem

Independent operators need more than seven sequencers. An earlier study found no rule of safety that assumes seven, but three things that made a large committee slow. A receipt or a report
has a MAC for each sequencer, and a proposal takes them all to each: 92% of its bytes with 100. One absent member had every certificate sent to all. And with starved cores, resends turned a load of
0.8 MB a second into 79, and 2.6% of valid bundles failed.

## No MACs past 19 sequencers

Receivers already check the signature when a MAC is missing, so this changes no format, and nodes of both kinds work together. `BenchmarkSlot` at the peak gave:

| sequencers | 19 | 31 | 100 |
|---|---|---|---|
| a proposal, KB: with MACs; without | 36 | 52; 11 | 148; 10 |
| sent by a sequencer in a slot, KB | 97 | 141; 28 | 403; 38 |
| its checks beside the loop, ms | 0.1 | 0.06; 1.5 | 0.01; 1.4 |

The price is processor time at every receiver. Across regions it is also one crossing, since a sequencer takes a relayed receipt only by its MAC. A forged one would otherwise use up its signer's one try.
The earlier study tried a proposal for each voter, with only that voter's MACs. It took four times as long to build, and certificates stayed large.

## On one machine, that costs more than it saves

`large-committee` has 31 sequencers, of which one is killed, at 10,000 a second on 32 vCPUs. It was cut to 12 or 13 s. These are the bundles' median and p99 in ms of every run, and busy cores.
The first three runs of the first two rows alternated. The others are single runs of a later commit, with switches that were not kept.

| MACs | bundles | sequencers | executors |
|---|---|---|---|
| all, as before | 86, 631; 74, 255; 68, 255; 67, 243 | 10.7 to 11.6 | 6.2 to 7.2 |
| none, as now | 96, 340; 91, 323; 88, 194; 86, 177; while profiled 100, 524 | 10.0 to 11.3 | 8.4 to 8.9 |
| none, and votes read once a millisecond | 90, 311 | 10.1 | 8.3 |
| only those of votes, for followers | 73, 258; read once a millisecond 77, 168 | 12.7; 11.2 | 6.0; 5.8 |
| all, with a proposal for each voter | 69, 264; 65, 258; read once a millisecond 69, 244 and 73, 265 | 10.2 to 10.8 | 6.1 to 6.4 |

Every bundle committed, but for 0.17% in the first run. **No variant meets the p99 of 150 ms, and without MACs the median is 20 ms longer.** Bytes are free on loopback, and 120 executors each check 21 votes on the same processors.
Between operators the bytes count, and each follower has its own processor. The votes' MACs would there be 19 KB to each of 30 peers in a slot with 400 chains. So none are made, but that choice rests on arithmetic, and on no run between machines.

## Resends that feed themselves

[Trains](trains.md) had already mended the absent member: followers are told who is skipped. What was left is that anything late went to all, and each receiver checks what it gets.

The test pauses 31 simulated sequencers for 400 ms, and lets them run for 8, again and again. These are the parts that went to over half of them:

| | certificates | reports |
|---|---|---|
| before | 98% | 38% |
| now | 41% | none |

- **A late certificate goes to the next seven leaders.** A lane's oldest still goes to all when it is overdue, since voters who know of no work give a dead leader more time. The pauses are so long that many become the oldest.
- **The others are resent only once three slots have passed them over.** Time alone says "lost" of every batch while slots are slow. This holds for committees of any size.
- **A late report goes to a ninth of the committee, and the next resend to the next ninth.** Each receiver relays it, so one honest receiver is enough. A test has as many as may lie ignore an executor.

**What lost.** At first, timed resends of later certificates went only to the next seven leaders too. With 150 ms between sequencers, leaders ran many views ahead of the last slot that the gateway had seen.
So those seven were the wrong ones, 70% of certificates still went to most, each only once it was the oldest, and the gateway served 95 bundles in place of 114. A guess at the leaders may only add a way, and must not be the only one.

## A hundred on separate machines

**The question.** Do 100 sequencers, of which one is down, carry the peak with a p99 of 500 ms? One machine cannot run them. They had two cores each, with 4 x 4 for gateways, 12 x 2 for storage and 5 x 8 for executors.
The method is that of [the other fleets](trains-on-a-fleet.md). Each row is one run, in this order, and broke no promise.

| votes go | bundles' median, p99 | refused | votes and decisions a second | a sequencer's machine busy | from proposal to final | hosts took over 20% of |
|---|---|---|---|---|---|---|
| to the leader | 294, 665 | 8 | 22,000 | 24% | 43 | 6 machines, and a generator lost 46% |
| from each to each | 394, 2,055 | 169 | 436,000 | 58% | 47 | 8 |
| to the leader | 351, 2,673 | 2,528 | 33,000 | 27% | 45 | 7 or more |

**Votes now go to the block's leader,** who sends everyone the decision (consensus/gather.go). Its two further hops cost no more than the 200 packets that each machine had to send and take in a row.

- Each member still checks a quorum's signatures, so safety is as before. A vote whose decision does not come within a timeout goes to all, and a leader for whom that happens twice in a row is penalized.
- The leader also says whom it has heard. Without that, the third whose votes miss a decision would seem silent. One whose votes miss both does seem so, and is passed over.
- Fewer peers hold a vote now. That matters only to a sequencer that lost its disk and joins while too few sign, which already counts as one who may lie.
- **Not built: a lead that lasts.** It would end all guessing at the leader. But one machine would then handle 500 packets in every slot, which takes about 25 ms here.

In the third run, gateways had sources that were up to 350 ms late, and sent their certificates to leaders whose turns had passed. Batches then waited up to 780 ms, and chains lagged. A member leads once in 3 s, so its turns
show too late that it is slow. **Followers now leave a source whose vote is missing from four finalizations in a row.** Certificates go to the next seven leaders and reports to the source, since two further blocks
have been proposed by the time that one is final.

A second fleet had those changes, 4 x 6 cores for gateways and 8 x 8 for executors, which could then run ahead. Its hosts took over 20% of the time of a quarter of the machines, and up to 56% of a generator's.
Seven of its sequencers gave 176, 383 at the same load.

| | bundles' median, p99 | refused | storing | ordering | resolving | from proposal to final |
|---|---|---|---|---|---|---|
| whole trains, with one vote | 312, 821 | none | 34 | 120 | 69 | 57 |
| batches have their own vote, as now | 356, 991 | none | 37 | 117 | 82 | 52 |
| and no hints | 577, none | 5% | 24 | 104 | 181 | 50 |

**The target is missed.** A block takes 50 ms to be final: 8 to reach half of the members, 15 until their votes leave, and 17 for each round through the leader. About 7% of the views fail.
Hints and their certificates are 50,000 messages a second, so "Try a large committee without hints" left them out. That lost, though one gateway also lost half of its time in that run. Certificates for guessed leaders remain
the weak spot, and thrifty trains still depend on them. A last run of that variant had not finished its checks when the fleet was given up.

## Thirty-one again

`large-committee`, cut to 15 s, ran in turn on 32 vCPUs with the commit before votes were gathered. The later one also has the other changes to followers and trains. The host kept the processors waiting for 20, 5 and 2 s in the three pairs.

| | bundles' median, p99 | sequencers' cores |
|---|---|---|
| from each to each | 111, 625; 93, 366; 83, 260 | 7.7 to 8.3 |
| to the leader | 98, 225; 101, 219; 87, 146 | 6.2 to 6.3 |

Every bundle committed. **The p99 of 150 is met in one run of three.** The first second is the slowest in each, when the beat is still that of a light load. Executors take 7.6 cores, and each checks 21 votes for each slot.

## The simulator

Seeds from 50,000,000 have 31 sequencers, and those from 51,000,000 have 100, with up to 10 and 33 liars. The first 80 and the first 4 pass with gathered votes, and liars withhold and forge decisions. A seed takes 6 s and 60 s even with hashes in place of signatures,
so the tests run one short storm of each.
