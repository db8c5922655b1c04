# What broke at each size

The figures and fleets are in [docs/scaling.md](../docs/scaling.md). We could not get more than 84 machines and 288
cores: a request for 672 further cores was refused. So ten times the peak, 20 million users on separate machines, and
1,000 machines were not run. Width was tried with 1,245 nodes on those 84.

| where | what broke, and how we knew | what changed |
|---|---|---|
| any run in parts | a part could not replay the chains or audit them, and had only its own p99 | parts meet, and the first checks all records as one |
| four regions, simulated | 1,467 ms for the slowest hot bundle | [regions.md](regions.md) |
| four regions | the audit before the load took about a minute, one page after another | a used network is told by its roots |
| four regions | for the first 3 s bundles took up to 2.7 s, and gateways refused 5,350 submissions. The stages showed storing and the client | far links ask for a 2 MB receive buffer at once, and a client's patience follows the distance to the gateways. Changed together: only the first second was slow, 1.1 and 1.8 s in two runs, with no refusal |
| over 4 gateways, by arithmetic | the first of 400 chains has 15% of the traffic, and had one usual gateway | a busy chain has several, by signer. The busiest of 14 gateways sent 5% more than the median |
| 125 MB a second and more, by arithmetic | every storage node takes a quarter of all bytes | [storage-groups.md](storage-groups.md) |
| 400 chains, sequencers on 2 cores | at only 12,500 a second their machines were 77% busy, two thirds of it outside the process. Slots stretched to 34 ms, and the p99 was 1,263 ms | 4 cores. Nothing in the code |
| 200 and 400 chains | p99 of 630 to 884 ms against a goal of 250 | see below |

**The miss at 200 and 400 chains.** Nothing was refused or aborted, and no process was near its cores. The median wait
for ordering went from 26 ms to 60 and that for resolving from 26 to 120, while storing stayed near 11 (27 at 251 MB a
second). Sequencers sent up to 47,000 slices a second, stretched their slots to as much as 26 ms, and skipped leaders as
late. With the tunnel, gateway machines were 64 to 79% busy and executor machines about 60%. We did not separate the
sequencers' share of the delay from that of these busy machines, which more machines would have done.

**Wrong guess.** A sequencer writes a slot's 150 slices on the goroutine that reads a peer's link, so we took its next
vote to be waiting behind them. Handing those writes to other goroutines (a6ee550) moved the p99 from 630 ms to 624, and
the median from 295 to 260, in one run each. We took it out again. A profile then showed no large part: 18% signatures,
17% reading, 13% consensus, 12% collecting garbage, 11% writing.

**Not built.**
- Relays for slices. Writing is a ninth of a sequencer's CPU, and a relay adds a hop to each of a bundle's three rounds.
- Outcomes cut by gateway. This is the one cost that we saw grow with gateways times load: the exchange's replicas each
  sent 5, 15 and 58 MB a second at 25,000, 62,500 and 125,000 submissions. It would be the next limit. A page for each
  gateway would end it, for more signatures and a change to what roots commit to.

**Left open in four regions.** Hot bundles miss 750 ms: 765 in a steady stretch, and 873 over a run from idle. Their 15
hops are 600 of that, and [regions.md](regions.md) names the one that could still go.
When a lost region returns, bundles take up to 2.8 s for about 5 s. We suspect that its clients go back to its gateway
before that has caught up, and have not confirmed it.
