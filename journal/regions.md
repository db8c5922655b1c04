# Four regions

**Problem.** With regions 80 ms apart, a hop is 40 ms, and a hot-chain bundle may take 750 ms: under 19 hops with all
processing. Counting them on the first design gave 28 in the worst case, and the simulator agreed.

| step | hops before | now | how |
|---|---|---|---|
| client to gateway, and back | 2 | 0 | clients use the gateways of their own region |
| gateway to storage, back, and to the sequencers | 3 | 3 | |
| waiting for a proposal, three times | 3 x 0 to 2 | 3 x 0 to 1, mostly an interval | votes ahead of the parent's notarization; terms |
| proposal, notarize, finalize, three times | 9 | 9 | |
| sequencer to executor, three times | 3 | 0 | followers move to a near sequencer |
| report to the leader, twice | 4 | 2 | it enters at the near sequencer, which relays it to all at once |
| executors to the gateway | 1 | 1 | the second of three signatures is always in another region |

That leaves 15 hops and three short waits for a bundle with a deciding leg, and 11 and two for any other.

**Each step, in the simulator** (`TestHopsOfABundleAcrossRegions` with the steps switched off; 100 bundles; median and
slowest in ms, from the gateway, so without the client's two hops):

| design | plain bundle | with a deciding leg |
|---|---|---|
| one view at a time, any sequencer | 796, 979 | 1,111, 1,467 |
| near sequencers | 663, 862 | 1,031, 1,350 |
| and voting ahead, relays to all | 484, 513 | 663, 699 |
| and terms | 471, 517 | 644, 690 |

Terms gain less than we guessed (24 ms for each wait), because in this layout every second leader is its predecessor's
neighbour. We kept them for lost regions: a dead holder is passed over by the block before, where a dead leader in turn
drains the pipeline every seventh view. `TestLosingARegionCostsItsTimeoutsOnce` holds the pauses under two hops.

**Measuring the distance.** Application pings include queues, so one busy machine would look far away. Links report
TCP's own least round trip instead. Sequencers work ahead only while the round trip to a quorum exceeds a slot interval,
so in one data centre none of this runs. A proxy that ends TCP hides the distance behind it.

**Dropped before it was built.** Fixed terms with dead leaders' views nullified in advance. A sequencer that lost its
disk could then have nullified a view far past the block that lets it sign again, and finalize it in its next life.
Votes to notarize ahead are harmless in that case, since their blocks pass over the one with its nonce.

**What failed.** We first had a node with a lost disk abstain for ten views also after the fallback join. With two such
nodes, ten views timed out in a row while the timeout doubled: 19 of 200 schedules made no progress in 5 s. Now only a
join by nonce abstains, and the first timeout ends it. A vote that was cast ahead and came back from a peer stalled
views in the same way (2 of 200), until such views were given up at once.

**Not built.** Receipts straight from storage to the sequencers would save one more hop, for seven times the receipts
and a second place that assembles certificates. Executors running ahead on notarized blocks would save only their run
time, about 5 ms a round, as long as they sign nothing before it is final.

[scaling.md](scaling.md) has what real machines showed.
