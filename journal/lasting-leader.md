# Across regions: a lead that lasts, and reports on their first signature

## The problem

With regions 80 ms apart, a bundle with a deciding leg crossed between them 9 times, and its p99 was 460 ms. The leader waited two hops for a certificate, and two for each round of reports, since a report's second
signature always comes from another region. The lead also moved every ten views, at a hop each time. An earlier study prototyped the design below, and measured 283 ms with a seat of each chain in the leading region, and 336 without.

## The design

| part | where |
|---|---|
| A block names its successor. Far apart that is the lowest seat with the least blame, so the lead stays at seat 0 | consensus/tenure.go |
| The leader takes a batch on its first receipt, and a report on its first signature. Votes wait for the proofs | pool/hints.go |
| Blocks follow events, and gateways seal on the grid, as in one data centre | consensus/trains.go |
| Voters depose a leader that is slow, has voted twice or has failed twice | consensus/tenure.go |
| Voters pass on what has waited for two timeouts. After four they back only blocks that order it, or that pass the lead on in turn | consensus/omissions.go |
| One vote abandons the spent views | consensus/spent.go |

Terms, their holders and deputies, and the gateways' estimate of storing time are gone. A beat has one block. The prototype had three, but multiplied the parameters that count slots. With an unchanged genesis,
a bundle that waits for a far chain makes leaders slow down anyway. Whole trains would save about 25 ms where every chain has a seat at home, and need three times the depth.

**The bound on a censor** needs no agreement on who is to blame. Once all honest sequencers have held something for four timeouts, no block gets a quorum unless it orders that or passes the lead on in turn, and one of three
views in turn is honest. A voter sends the thing itself to the leader, and no complaint. So a gateway that keeps a certificate from the leader alone deposes nobody. A leader with no room passes the lead on by itself.

A second review found that a lasting liar could still leave out changes of members and the nonces of restarted sequencers, for good. Timing each kind would need a way to pass each on. So the lead also goes round for three blocks in
every 4,096, which covers every kind. That is about a minute at full pace, and its cost was reckoned and not measured.

## Figures

These are simulated p99s in ms, for `go test ./internal/gateway -v -run TestWaitsOfMixedTraffic`. Syncs and checks take almost no time there. One of the two chains has no seat in the leader's region, unless the row says so.

| | transaction | bundle | with a deciding leg |
|---|---|---|---|
| a lead that lasts, alone | 226 | 321 | 418 |
| and hints | 222 | 318 | 334 |
| and a seat of each chain at home | 223 | 239 | 255 |

These are real processes on 32 vCPUs: `scripts/regions network 0 3000 10`, in turn with release 0.5.0. They are the median and the p99s of three runs, in ms. No proof was late and no view failed.

| | bundles | transactions | wanted |
|---|---|---|---|
| release 0.5.0 | 342; 462, 461, 461 | 239; 348, 346, 344 | |
| two of eight chains without a seat at home | 281; 347, 346, 343 | 222; 246, 252, 244 | 350 |
| `SEATS=home` | 239; 321, 306, 303 | 222; 258, 247, 244 | 300: **missed** |

The tail with every seat at home is 50 ms above the simulator's, and is not traced.

## What lost, and wrong guesses

- **A batch on its announcement alone.** One gateway that could not reach storage then held up all others, and their p99 over 3 s rose from 334 to 629 ms. A first receipt from the leader's region costs a sync, and no hop.
- **Leaders in turn while nobody votes ahead.** It was meant as the fallback that needs no blame. But it handed the liars their views, and made honest leaders name members whom voters had deposed. Two liars held the log to
  12 slots a second. A nullified view already returns to leaders in turn, which is fallback enough.
- **Lateness by the time between notarizations.** A run never ends now, so any drift adds up. Honest leaders were deposed every 3 s where the depth set the pace. Now a proposal's own lateness counts, against a pace with slack.
- **Blame from the first moment.** Views fail while nodes start and measure their distance, and one such view kept the lead from seat 0 for ten minutes.
- **A voter that alone has deposed a leader** was to give in after a depth of views. Every seventh block names nobody, since the view is the leader's turn anyway, and that reset the count.
- **Relaying only what a new block could use.** A hinted report is in a block already, so its second signature was not passed on until its slot was final.

## What remains

- A leader that keeps the pace may still delay everything by just under the bound, for as long as it leads.
- After seat 0 has failed once, the lead stays away from it for ten minutes. Hosts that are dealt in turn put seat 1 in another region.
- A false first signature costs all chains about half a second, and at the longest doubt it may do so once a minute.
