# Leaving a gateway that is slow

**Problem.** A client left a gateway only for silence, or after 400 ms without an answer. An earlier study held one gateway's shards back by 200 ms: it still sent
heartbeats, so it kept its chains, and the p99 stayed at 234 ms. The missing fact was how long the other gateways take at the same moment.

**Decision.** A busy client times one submission at a time at each gateway, from its sending to "saved", less the round trip. That costs one comparison for each
submission, leaves the chains' speed out, and shows a stall while it lasts. A timing is late once it passes what most other gateways allow: 1.5 times their own, and 10 ms.
A gateway lags after 50 ms of lateness beyond a twentieth of the time. [Stuttering](spares.md) is now the second kind of evidence for the same decision. Requests move as they do
from a silent gateway, so a sender's order needs no new rule.

| danger | answer |
|---|---|
| The whole network stalls | Only timings that overlap are compared, so all are equally late |
| A liar says "saved" at once | It takes a majority of the others to condemn. And a gateway may always take as long as they need for a *verified* commit, which covers a network of two |
| The client uses one gateway, and has nothing to compare | Once that needs over four slots, the others get probes |
| Coming back to look costs the p99 each time | A gateway that is left gets probes, and real work only after 5 s without lag |
| A gateway is quick only without load | Each relapse doubles that time, up to 80 s |
| A busy chain's queue looks like a slow gateway | A submission that the gateway calls queued is not timed, and nothing moves during an overload |
| The work goes to another region | The Go client turns to a near gateway first |

**A probe is a copy of a transaction that has just committed.** It takes the whole way to the log, has no effect, can pass nobody, and keeps no caller waiting. There is one
for 32 commits at most, and none while all is calm.

## What lost

These were reasoned through, and not built.

| option | why it lost |
|---|---|
| Returning on a timer alone | Each look makes a quarter of the calls slow for 0.1 s or more, so the p99 of that second is the fault's |
| A trickle of real submissions as probes | A signer's next calls follow the unsaved one to the slow gateway, and a client with one busy signer has no call that is free to go |
| Comparing the time to the outcome | Gateways serve different chains, so a slow chain would move from gateway to gateway |
| Believing a gateway's own figure | It cannot see its way to the client, and a liar could draw all traffic |
| Deleting the patience or the rule for stutters | Reads and light clients have no timings, and a request that is swallowed alone is not the timed one |

**A wrong guess.** The first version left a gateway that paused for another that paused as often, in some runs of the older test. Lag was noticed in the same check as the missed
heartbeat, the requests moved, and a gateway without requests was not listened to. A running timing now counts as work.

## Figures

With one of four gateways 200 ms late to storage, at 1,000 a second on four busy cores, the p99 was 77 ms in the first 5 s of the fault, and 65, 62 and 58 ms after that.
The 5 s before it had 112 ms, with the start. That is one run. `clients/slow.json` holds both clients to the same scenarios in simulated time.

These are bundles' p99 in ms, at 15,000 a second on 32 cores, in three runs. The benchmark's `delay` fault sends a node's packets through a TUN device, since the kernel had no netem.

| one gateway of four | calm | the first 2 s | after that |
|---|---|---|---|
| has all its packets 200 ms late, for 8 s (`slow-gateway`) | 92, 80, 74 | 115, 80, 79 | 76, 74, 72 |
| loses 5% of its packets, just after that | the same | 115, 113, 85 | 77, 74, 84 |
| pauses for 20 ms in every 60 | 79, 72, 72 | 103, 101, 99 | 76, 76, 77 |
| then for 50 ms in every 150 | the same | | 77, 73, 91 |

**Timing was not shown to gain in those rows.** A client that timed nothing did as well when the delay lasted only 5 s (73, 73, 71 after the first 2 s), and under loss (75, 76, 76).
Both faults make silences, and one keeps a client away for 5 s. It was not run against the longer delay or the pauses. The gain that was seen is for a gateway that is late and never silent.

**A second wrong guess.** At first a gateway that lagged used up the allowance for stutters. The lossy gateway's first 2 s then had 158, 178 and 156 ms, against 80, 97 and 83 without
any timing. The two now count apart, up to half of the gateways in all. The 85 to 115 above is still somewhat worse, perhaps since two gateways then carry all the load.

At `peak`, cut to 10 s, the p99 was 107, 106 and 81 with timing, and 216, 94 and 81 without. The host kept the processors waiting in the first run of each. That shows no cost, but could hide one of 10 ms.

**A gateway says when its certificates are slow,** since clients that leave it would hide the fault from its operator. That is a mean of 100 ms more than twice the distance, and `status` warns of it. Clients do not use it.

## Keeping a signer at one gateway

[About 8% of bundles wait](order-as-one-state-machine.md#bundles-that-wait-in-their-client) because their signer has unsaved calls at two gateways. The commit "Try keeping a signer at the gateway of its last unsaved call"
was timed at `peak`: a p99 of 114, 79 and 187, against 107, 106 and 81. The host was disturbed in the first pair. That is no win, so it was taken out. Longer runs on a quiet machine could still find one.

**Limits.** Light clients compare nothing. A client that sends only bundles has no probes, and returns on the timer. A gateway that calls everything queued is not timed.
