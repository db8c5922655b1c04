# A chain that stopped for half a second had bundles refused for good

**Found by** CI. `rolling-restart-small` must fail no submission, and on a loaded machine 2 of 8,700 ended as `chain_lagging`. A chain's second executor had been killed 2 s after its first.

**Wrong guess.** The refusals came too soon for `RetryFor`, so we blamed the clients' rule that a refused bundle gives way to its signer's later calls. But a client has no choice there: either the later call
waits for a chain that it does not name, or the bundle can never run. The fault was that gateways refused so early. It had three causes.

| cause | fix |
|---|---|
| A gateway refused everything for a chain that had been silent for 26 slots, though the log takes that chain's bundles for 80 | Until the log flags the chain, its work waits in the gateway. What holds up calls on other chains goes into the log, until the chain has 256 legs from that gateway |
| A window measures a chain by what leaves it. A chain with little work and late answers thus seems slow, and the backlog after a stall seemed to be a flood | Unless the chain is already being shed, 64 legs may wait, and 256 for 3 s after it or the log has stood still |
| A quiet chain saves every 12 s. On starved cores a restarted executor took 4 s to be ready, in which it fetched 400 to 700 sections | An executor saves at once when a peer asks for a snapshot. So the next one of a rolling restart has little to run again |

| rejected | why |
|---|---|
| Clients hold the later call for a second or two | The busiest signers would stand still on all their chains whenever one chain dies (reasoned) |
| Clients sign the bundle again at a later position | It would run after a call that was sent later |
| Gateways let everything in until the flag | What is ordered for a dead chain holds keys until its deadline, while what waits in the gateway can still be retried |
| 256 legs go ahead, however many the chain has already | This was built. Two tests of a chain with a full window failed, and a busy chain's death would hold more keys on other chains |
| 256 legs may always wait | This was built. A flood's first calls then waited 1.6 s for a chain that runs 4 in a slot, where the promise is a second. With 128 they waited 1.07 s |
| Quiet chains save every 3 s again | It costs CPU time on every chain all the time |

We made the restarts overlap, with each executor down for 1.95 s, and ran four such networks on 8 cores. Of 3,000 submissions, 1, 2, 4 and 11 were refused before. With the first fix alone, none was.
With that fix alone the whole workload still failed in 4 runs of 7 on three cores that had much other work. Those runs showed the other two causes. Before 64 legs could always wait, 1 run of 13 still had a bundle refused as `overloaded`.
With all fixes, 22 of 22 passed, two at a time on those cores.

**What still fails.** Once the log has flagged a chain, the rules abort each new bundle that names it. A bundle that holds up other calls is then refused, or ends as `overtaken` if a dead gateway may have ordered it.
The same holds from the 26th slot on for a chain that gets more than about 600 legs a second from one gateway (computed). With three networks on those three cores, faults overlapped for seconds, and all three failed submissions.
In one run of `faults-overtake`, whose chains stop for about 2 s, 221 to 328 of each client's bundles were still overtaken.

## A call passed an earlier one by way of an expired one

A submission names only those just before it, and a gateway took an expired one to be out of the way. But that one could itself be waiting for an earlier one, which its followers then overtook.
It is now out of the way only once it has had its turn.
