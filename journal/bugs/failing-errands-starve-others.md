# A stranger's failing errands and dry runs stopped everybody else's

**Found by** tests of EVM servers, and of couriers behind a gateway's quota. Neither needed a fault.

- Beside 400 errands that run out of gas, 7 of 8 bundles of another user failed at that server, and 7 of 8 sound errands lapsed.
- Beside 150 unfunded errands a second, 3 of 60 funded ones lapsed, and others took up to 25 s.
- One address with 128 open calls of `harborline_prepareBundle` that loop made others' bundles take seconds, and fail (that test's figures).

**Cause.** A courier or a server is one caller to the network, and executors run a caller's reads in the order that they came. Both counted dry runs and not their gas, so 512 runs of 5,000,000 gas could stand before any read. The courier repeated each failure about 20 times, and knew no parties. Its aborted bundles bypassed the server's limit on failures.

**Fix.**

- `turns.DryRuns` keeps the queue in the client, by gas, for couriers and servers alike. It replaces the server's three counts.
- A repeat first rests, by party and by its cost. First attempts pass those. A commit pays for two repeats, so a contended chain is not held to the unpaid rate.
- A failed attempt keeps one of its party's places for 2 s, which bounds a party that places errands faster than the courier's quota.
- A server counts its courier's bundles as those of one caller for each party.
- A wallet's call usually states no gas, and would count as the largest. So it is first tried with 500,000, and again with all only if it fails or uses over half.

**Options that lost.**

- Turns by party alone. A party costs one transaction, so runs also queue by size.
- Fair queueing by virtual finishing times. On paper, a newcomer still waited for a third of 400 large runs, unless the whole fluid model is kept. Queues by size need only a semaphore for each key.
- One bound over all routes that is held to the end. A stopped chain would fill it, so those places are leased for 250 ms.
- Learning each caller's cost from its last runs. It could alternate cheap runs with large bursts. [A bounded form](far-couriers-let-sound-errands-lapse.md) proved necessary.

**Wrong guess.** At first an attempt held its route's place while it waited for its dry run. Three parties could then fill the route.

**After.** In the same two cases no bundle failed and no errand lapsed, and funded errands took at worst 80 ms. Beside 128 looping calls, a bundle took under 80 ms.

**Cost.** With a whole network on 4 cores of a shared machine, 8 callers with 16 calls each got 1,099 bundles prepared a second, against 1,883 before. 1,000 sound errands of one party took 1.8 s, against 3.2 s. One caller's 5,000 dry runs of 1,000,000 gas took 24 s in two runs, against 14 s. The other figures are of one run each.
A bundle whose call needs over 250,000 gas, or fails, takes one more dry run. Two large dry runs on one set of chains run at once, where 64 did. An errand that fails at first can wait for its own party's other repeats.

**What is left.** Many parties that each pay for an errand still delay others' errands of the same size by one dry run each, and their repeats by one rest each. A courier cannot tell those from as many users. `TestManyPartiesDelayNoErrandOfTheirOwnSize` shows it, and is expected to fail.

**Tests.** `TestErrandsThatBurnGasDelayOnlyTheirParties`, `TestUnfundedErrandsLeaveAQuotaToOthers`, `TestCommitsPayForRepeats`, `TestNoFloodOfLargeDryRunsKeepsAnotherWaiting`, `TestErrandsThatAbortLeaveTheServersAllowanceToItsCallers` and `TestOnlyACallThatNeedsItIsTriedWithAllOfALegsGas`.
