# One queue for each chain, and one kind of window

**Problem.** Admission had seven adaptive limits: a window's narrowing, its foresight, the line's ceiling, ramps for senders, bursts for callers, and two for hot keys.
They passed flags to each other, and [each fix had to be made three times](pauses-and-floods-at-a-gateway.md). A burst was refused once 0.85 s of it had piled up,
and one caller could take a chain's whole quota.

**The judge came first.** The simulator ran 28% of the code for bursts. `TestStormsOfLoad` now runs 90% of the package under all of the simulator's checks. The
queue model in `admission` and the simulated networks in `gateway` kept their loads and limits.

## The design

- **A window is computed, and not steered.** Work that leaves shows how much its stage did while it was there. The limit is the best such rate of late, times the
  delay that we want. That replaces narrowing, foresight, widening, the ramp's limit and the chain's trial.
- **A full window refuses nothing.** Work waits in its chain's queue, and only an arrival is refused, by the wait that it can expect. Callers take turns, so that wait is
  short for all but a flood. Nobody has to find the heaviest party.
- **Patience grows with time.** It is 0.7 s, and a third of the time for which the stage has had a queue. A steep flood reaches it within half a second, and a mild
  excess only after seconds. No rate of arrivals is measured.
- **An outcome speaks for its slot and all before.** So a chain's window is a short list of slots, and a submission that need not wait touches no table of senders.
- **Quotas.** Thrift earns half a burst more. Every gateway sees the same debt, so that works across gateways, and stays within what sequencers allow.

The line's ceiling stays, since it answers to lost packets and not to delay.

## What was rejected on paper

| option | why |
|---|---|
| refuse by the age of the queue's head | at twenty times the capacity, the last one taken waits twenty times that age |
| drop what has waited too long | a lump of 6,000 for a slow chain is legitimate, and must not depend on retries |
| a credit for bursts, earned by steady traffic | it gives a flood after a calm hour the longest waits, and a burst from idle nothing |
| senders strictly in turn | the busiest 150 senders of `peak.toml` would carry a burst's whole backlog (reasoned). So a turn lasts an eighth of the window |
| a flood stops at half a quota's burst | a lone caller lost part of the burst that the manual promises. This one was built, and two tests failed |

## What failed in the models

| tried | what happened | now |
|---|---|---|
| rate = what left during a leg's delay, over that delay | a slot's outcomes come at once. A leg that came just before 256 left made a chain of 625 a second look 25 times as quick, and 512 of a neighbour's 937 calls were refused | the time counts from when the stage could begin with that work |
| two spans of 100 ms to show a queue | a flood's first waits were 1.1 to 2 s | one span |
| the best rate of 400 ms for the limit, also with a queue | one lucky sample let 1.5 s of work in, and the chain was flagged | the limit goes by the last span, and only the room to wait by all four |
| half a window in one slot | outcomes came in clumps, and a sender's neighbours were refused | a saturated chain's work is spread over the slots |
| back to the first limit after one prompt span | four gateways' first flights filled a chain of 250 a second for 3.5 s | not while work is being refused |

Behind a log that takes 900 ms, a flood's longest wait at a slow chain fell from 16 s to 6.9 s. The test asks for 5, and is still expected to fail.

Review found one more fault. A few calls that wait for a key make a quiet chain seem slow, and another caller's lump was then refused. A caller that has just
begun to use a chain now has the room of one that has been prompt.

## On processes

These are single runs on an otherwise idle machine of 32 cores, each in turn with the commit before.

| workload | before | after |
|---|---|---|
| `bursts.toml`, in a spell when cores waited for the host (94 s before, 24 s after) | 36,520 refused, and 94.4% of valid bundles committed | all committed, with a bundle p99 of 1,150 ms |
| `bursts.toml`, in a calm one | all committed; 347 ms | all committed; 385 ms |
| `many-bundles.toml`, cut to 8 s | all committed; 126 ms | all committed; 146 ms |
| `full-small.toml`, cut to 8 s, which that machine did not keep up with | 29 refused; transactions' p99 844 ms | none refused; 2,125 ms |
| `overload.toml`, cut to 16 s: final a second in the flood; p99 of all that was served | 48,000; 2.9 s | 70,000; 5.1 s |

In those runs a stage that had been prompt took 3 s of work before it refused any. That is now a second.

**The cost of fairness** shows in `full-small.toml`. Where one caller offers more than the network carries, its busiest chain and senders now wait for the others, and nothing is refused
until that takes seconds. We take that for the cause of the longer p99, beside an equal median, but did not trace it.

## A slow chain held up other chains

The first version took the worst window of `hot-chain-lags.toml` from under 240 ms to 7.6 s, in one run. The old admission refused what a slowed chain had no room for. The new one let it
wait, and no call passes a waiting bundle of its sender, so the busiest senders stood still on all their chains. No test had bundles beside a chain that slows down.

| option | why |
|---|---|
| let calls pass the bundle | it would be saved, and abort as overtaken |
| let no bundle wait for a chain that lags | in a burst the busiest chain lags, and its bundles would be refused |
| **refuse a bundle once it holds up other chains' work, while its chain has slowed by a third, stands still or is being shed** | chosen. In simulated time such calls waited 3 s before, and under 150 ms after |

On 32 quiet cores, three runs each in turn with da203992, before the changes of the next section:

| workload | da203992 | with that fix, and all else since |
|---|---|---|
| `hot-chain-lags.toml`, cut to 21 s: bundles' p99 of the worst 5 s | 219, 126, 124 ms | 107, 99, 108 ms |
| `full-small.toml`, cut to 8 s: transactions' p99 | 774, 873, 1,138 ms | 758, 1,545, 566 ms |
| the same: valid bundles committed | 99.45 to 100% | 100% |

So the long p99 of `full-small.toml` is no steady loss, though its spread is wider.

While a chain was only a little short of capacity, a bundle still waited for it for up to the patience, and its signers' other calls with it. Both options above take the wait as given. But the order within one
caller's queue is free, so such a bundle, and all that it follows, now gets every second turn of its caller. In simulated time those calls then wait under 150 ms. Every turn would let one sender starve the caller's others.

**Left open.** On starved cores a trace also showed
quiet chains' windows fall to some 60 legs, since their reports were late.

## A chain's window opened too far

Two failures on processes had that cause. A flood of five times a chain's capacity got 8 to 48% of another caller's calls refused, with a p99 of 1.4 to 2.8 s. And on starved cores a
slow chain took under 1% of new calls for 4 s after its first refusal. A trace showed a chain of about 10,000 a second measured at 82,000, so that it was given 27,000 and flagged.

Each row adds to those above it. Figures on processes are of two to four rounds on a busy machine. The model is `takenWhileShed`, where 4,000 calls are offered.

| change | gain |
|---|---|
| a slot's share no longer grows with the time to save, and work that the chain runs earns credit while its window is overfull | the model takes 267 in place of 73. The neighbour gains nothing |
| a chain counts as no quicker than it was fed, since late answers come close together | the neighbour has 0 to 1% refused, and a p99 of 0.5 to 0.55 s |
| a flooded chain may be silent for 400 ms longer before it is stopped | not measured alone |
| credit keeps a whole slot's share | the model takes 387 |
| only 200 ms and two slots of the delay of answers earn room | a chain that slows from 600 to 250 a second is no longer flagged |
| under a flood the limit follows at most twice the rate of the spans before | beside answers in clumps, the neighbour's longest wait is 688 ms in place of 1,392 |

With all of them the neighbour had none refused in four rounds, and a p99 of 513 to 596 ms. Giving the network's delay no room at all failed: the work of a failed gateway was refused.

On a seventh of a core or less, `TestASlowChainShedsOnlyItsExcess` still failed in 1 run of 32: saving stalled for 2 s, the window grew with that to hold 2,607, and all reached the chain at once.
So saving and the delay of answers now share one bound, of 400 ms and two slots beyond the usual. With that bound only for chains that are not saturated, 1 run of 16 failed. With it
for all, and credit that a small leg does not cut back, none of 16 did, and no window held over 790. Sixteen runs do not prove so rare a failure gone. Later, with a whole network on one core that had other work, 12 of 12 passed. With a quarter of a core, where
the bystander alone is too much, 4 of 8 failed. That is no fault of admission. Beside 55 busy loops on its core the network finished about 200 calls a second in all, and the bystander, which offers 200, had 1 to 4% refused in 2 of 4 cases. Beside 12 or 30, all 12 passed. The price is that a flooded chain
is partly idle while saving takes a second or more (reasoned).

These changes were not timed on a quiet machine. One run of `bursts.toml`, cut to 12 s and before the last step, committed all, with a bundle p99 of 118 ms against 95.
A run after it got only 5 of the 14 cores that it needs, and committed 38%, so it compares with nothing. One with free cores committed all, with 208 ms. A second run without these changes had 253.
The 7 s of a flood's first calls remain, since they are taken as a lump before the chain has shown its speed.

Three ways to shorten them, or to keep a chain that slows to a quarter from being flagged, were tried in the model. None was kept.

| change | gain | harm |
|---|---|---|
| refuse a flooding caller's transaction that has waited 3 s | the first waits are under 5 s | a caller that goes on after its lump loses some of it, and a slowed chain refuses more than is offered. Two tests failed |
| end the lump with the chain's first outcome | the same | the model's tests pass, but a chain that has been prompt no longer takes the 12,000 legs that the manual promises. Behind a slow log a quiet chain would be refused (reasoned) |
| only 200 or 100 ms of the network's delay earn room | the slowed chain takes new calls | 633 or 974 calls of a failed gateway are refused, and the first waits grow to 8.9 or 9.8 s |
