# A cancel passes the order that was sent ahead of it

**Found by** a check of the known issues, on real processes.

**How it showed.** One client sent a bundle that places an order, and then the order's cancel. All 40 cancels committed first, and the orders stayed in the book.

**Cause.** On a contended chain, `heedsLegs` let a transaction pass its sender's legs that stand aside, even on one key.

**Fix.** From version 5 on there is no such exception: the transaction follows the leg, as on any other chain. The quirk `PassedLegs` keeps old slots.
The simulator, the checker and the random schedules no longer excuse it.

**Options that lost.** Heeding legs only within one lane leaves a trader with one client just as exposed to a silent chain, needs a lane in each item, and keeps an exception for calls without a position.
Aborting the passed leg after the patience would shorten the wait, but a short stop of a chain would then fail bundles.

**A bug that the fix caused.** At peak, about one valid bundle in 50,000 aborted: by its turn it needed a key that its sender's later order had used.
So an order now waits for such a leg whatever its keys (`aheadInBook`). In 2,000 simulated slots, aborts went from 9 of 47,030 to none, and orders waited 6% longer.
Waiting for cross trades too took orders' p99 to 11 slots, past the 9 that a test allows, so those can still abort in this way.

**Cost.** A trader's orders wait for his own earlier trades: a round of reports, or up to 120 slots beside a silent chain. Other traders do not wait.
A waiting leg gets one trial run if a transaction of its sender follows: 8% more runs in `TestHealthyLoadMeetsNoLimit`.

**Tests.** `TestOnAContendedChainATransactionFollowsItsSendersBundle` in `internal/executor/resolve`.
