# Ten times the peak, in turn with 0.5.0

**The question.** Release 0.5.0 (9e40df52) had a median of about 200 ms at ten times the peak on 348 cores. [With trains](trains-on-a-fleet.md) the defaults had 742 on 250 cores, and the two never gave a result on the same machines.
Is the code slower than the release there, and what is full first? One machine of 32 cores is full at a third of that rate. The smallest fleet that answers it is the target's 250 cores.

**The answer.** It was slower. After two changes it is level within the noise, and both builds miss every target. `peak` is no faster between machines, and takes a third more cores. The last power cut showed [a bug that ended the log](bugs/withdrawals-alias-the-journal.md).

**Method.** There were six fleets of [one shape](../docs/operate/scaling.md#ten-times-the-peak), on other hosts each time. Both generators were changed to look up at most 20 aborted and 20 refused submissions of a sheet, and to read back for 1 s. Most runs of the first three fleets skipped the audit.
Each had a ramp of 5 s. Times are bundles' medians in ms, and each is one draw. Over 1% of bundles were not served in nearly all runs, so they have no p99. "Hosts" is the share of the nodes' machines' time that was stolen.

## First fleet: what does each build do when it is full?

| in this order | median | refused; unsent | batches, blocks a second | cores | hosts |
|---|---|---|---|---|---|
| trains | 818 | 2.9%; 1.7% | 677, 28 | 97 | 13% |
| trains | 1,285 | 4.4%; 10% | 777 | 91 | 12% |
| the same, but a leader waits for no late gateway or chain | 1,233 | 3.3%; 3.6% | | 96 | 11% |
| 0.5.0 | 1,021 | 3.9%; 0 | 296 | 85 | 12% |
| 0.5.0 at 150,000 a second | 702 | 0.01%; 0 | 315 | 61 | 14% |
| trains, likewise | 712 | 3.5%; 0 | 874, 20 | 75 | 14% |

Two earlier runs of 0.5.0 gave no result: its client ended a request twice when it was closed, and the generator panicked. 0.5.0's `peak` had 210, 464 here.

**Gateways sealed 2.5 times the release's batches.** That stretched its slots to 44 ms whenever votes were slow. Trains stretch only for busy processors, so the beat stayed 16 while blocks came every 34 to 43. Each batch costs a message for every chain,
and a gateway sizes its window by the beat, so that was under half of the release's.

**The first change: most of the lag goes into the beat that followers are told** (consensus/lag.go). The first 8 ms do not, or the longer beat would keep the lag up by itself. Two other ways were thought through and not built. Sealing when the leader's
last proposal is heard can lock at the time that storing takes. Stretching the leaders' own beat makes blocks later still, since they come 9/8 of it and 13 ms apart.

## Second fleet: does that restore the release's cost?

Hosts took 2 to 3%.

| in this order | first 12 or 13 s | next 12 s | refused; unsent | the log's longest gap |
|---|---|---|---|---|
| with the change | 1,307 | | 2.2%; 5.9% | 1,048 |
| 0.5.0 | 585 | | 1.4%; 0 | 333 |
| without the change | 1,321 | | 4.0%; 4.9% | 891 |
| with it | 1,255 | | 3.0%; 4.2% | 886 |
| with it | 602 | **278** | 1.9%; 0 | 677 |
| 0.5.0 | 456 | 332 | 1.6%; 0 | 219 |

**Its own gain** was a quarter fewer batches (528 against 707), 3.8 cores of storage against 4.5, and fewer refusals. The median did not move, because of something else: **the log nearly stood for 4 s whenever the full rate began.**

A sequencer's heap then grows, and these machines took 4.5 s to supply a fresh gigabyte. Both builds' profiles are led by the clearing of new memory. But with trains, a pause of 150 ms was followed by blocks of 112 to 214 batches, where 20 are usual.
Those took up to 115 ms to build, so their views failed, four in a row. Executors then sent all their reports to all sequencers, at nine times the usual rate.

**The second change: a lane with 1,024 certified sections waiting seals only full batches** (gateway/batching). That is four batches here, and 26 at the peak. A bound on the leader's blocks was not built, since it would also bound what the log can carry.

These are the phases of the run that had 278, in ms from a block's proposal, for the typical block and the slowest 1%. [The limit](trains-on-a-fleet.md#the-limit) is 38 ms.

| phase | half of the machines | 90% | all | most often last |
|---|---|---|---|---|
| sealed | -37, -24 | -28, -18 | -25, -16 | none stands out |
| certified | -21, -9 | -12, -6 | -10, -4 | none stands out |
| proposal received | 5, 12 | 6, 13 | 7, 113 | none stands out |
| final | 18, 37 | 19, 41 | 20, 84 | one in 47% |
| gateways have the slot | 23, 52 | 31, 69 | 46, 163 | two whose hosts took 41 and 23% |
| last reports sent | 38, 116 | 62, 214 | 80, 257 | none stands out |
| the next proposal | | | 33, 63 | |
| the exchange's report arrives | | | 176, 500 | its calls run in a row |

| % of the median machine's time | computing | kernel and tunnel | disk | idle | its loop |
|---|---|---|---|---|---|
| sequencers | 13 | 22 | 1 | 59 | 42 |
| storage | 16 | 25 | 5 | 54 | 38 |
| gateways | 31 | 33 | 0 | 35 | 68 |
| executors | 43 | 14 | 2 | 37 | 36 |

## Third fleet: does the bound end that pause?

Hosts took 15 to 22%, and hid the answer. In their order: 0.5.0 had 1,276, the bound 1,040, no bound 1,301, 0.5.0 841, the bound 1,461, and the bound with leaders who wait for nobody 912. The longest gaps were 163, 181, 221, 237, 570 and 540.

## Fourth and fifth fleets: how do the builds compare now?

[Scaling](../docs/operate/scaling.md#ten-times-the-peak) has the three pairs. The log's longest gaps were 245 to 362, against 182 to 271 for 0.5.0, so the pause of a second did not recur. Hosts took 11 to 15%, and there were nine generators in place of seven.
**So the bound's own gain is not shown.** It stays because it bounds what the trace blamed, and does nothing in small networks.

At the peak, executors have time to spare, so trains are whole. On the fourth fleet they had 101, 206; 106, 210; and with probes 114, 226. Forced lean trains had 114, 197, and thrifty ones 96, 171 on 19 cores in place of 24.
On the fifth, thrifty ones had 176, 698 between runs of 128, 264 and 201, 1,157. Thrifty trains may be the better ones between machines, but these runs do not show it. Whole trains lag enough there that the beat was at times 24.

## Sixth fleet: why did the log stand after a power cut?

The fifth fleet's cut left no sequencer ready for 50 s, and its logs were not kept. Here four cuts ended well, and the fifth [ended the log](bugs/withdrawals-alias-the-journal.md). The figures in Scaling are of the first. Its checks found no violation, but skipped the replay and the audit.

## Wrong guesses

- That packs, or the kind of train, made ten times the peak slower. Storage's profile is the checking of small sections, and shared executors always get thrifty trains.
- That the sequencers' state differed after a page was read back, when they refused a block of their own.

## What stands in the way

- **The busiest chain.** At 43,000 calls a second it falls behind on calm hosts too, in both builds. That alone leaves over 1% of bundles unserved.
- **Two blocks for each round of verdicts,** as before, and the hosts.
- **The voter's loop** at a million a second has a flat profile: cutting slices is a fifth, and following open bundles under a tenth. Nothing was changed. Neither `thousand-chains` nor a hundred sequencers was run again.
