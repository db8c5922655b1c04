# Tests whose set-up rested on chance

**Found by** single failures on an overloaded machine, and by reading the recovery cases. We repeated the first two by stopping a random third of a test's processes for up to 1.2 s at a time, on five crowded cores. In both the product was right.

| test | cause | fix | failures before | after |
|---|---|---|---|---|
| `TestAnAbortIsProvenWhileAChainAndAGatewayAreDead` | Its second client had no `Slack`. When the gateway paused, it could not know whether a bundle was taken, and pursued it for a minute until it expired | that client has `Slack` too | 2 of 25 | 0 of 25 |
| "a revocation that times out" | A paused chain had to catch up within the one second for which a command retries. And 200 slots had to pass in 20 s | The command's output holds it until the chain is served. The test now also requires the abort | 1 of 25 | 0 of 10 |
| TypeScript's "the log proves an abort and an expiry" | It required the live chain's leg, for which the log speaks if it is late | It looks that leg up, and holds any that comes to it | by reading | |
| three cases with a second namespace | It had to exist after a second, or else the drill ran in the real one | they wait for it | by reading | |
| two cases of lost batches | A payment had to be saved in 2 s. One counted the expiry from its client's exit | The client ends at "saved". The expiry counts from before the sending, with no margin | by reading | |
| `forfeit-after-a-lost-vote` | A bundle that took over 5 s was signed again, and could pay twice | a try gets all the time that is left of the same limit | by reading | |
| `shared-executors-contain-a-chain` | It needs a replay, which a checkpoint could forestall | it restarts the seats as they are, and then without their checkpoints | always, once outvoted executors saved their states | |

**A wrong guess** was plain starvation. Six copies of the first test on one core got their aborts in 13 s of the 30 allowed. They failed only where 26 nodes did not start within a minute.

**Left.** Bounds that are promises stay as they are, so a machine that is starved enough still fails them.
