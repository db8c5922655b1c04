# After a forfeit, an errand that had committed lapsed too

**Found by** a test of the ways back from a disaster. An errand's bundle was in the lost batch. Its home then ran `Lapsed`, whose retry paid again. A test written for the fix found the other half: while such an errand was still open, a courier could carry it a second time.

**Cause.** Only the home's leg closes an errand. The log has the home's yes, but a verdict names a bundle and not its errand.

**Fix.** A forfeit notes the time of each loss that may hide such a leg: a batch without entries, or a home's leg that is forfeited. An errand's end says when it was placed. One that was open at a loss is in doubt. A commit that the log has
still settles it. Otherwise it is refused as `no_errand`, and at its end it emits `_errand_forfeited` and skips `Lapsed`. Both clients, viem and the explorer show it as `forfeited`.

| option | why it lost |
|---|---|
| skip every `Lapsed` during a forfeit | a replay from the genesis would lose all refunds and retries, and so all later errands of a loop |
| doubt from the chain's yes to an unknown bundle | that reaches the log some slots after the batch, and the lapse may come between. It also follows any bundle that another chain's no has ended |
| close all open errands at each loss | it walks ten minutes of appointments for each forfeited leg, and a kept bundle could no longer commit |
| an epoch in the counter's key | the same: each forfeited leg would forfeit the next |

**Cost.** Version 7 (`UndatedErrands`, `BlindForfeits`): 26 bytes of state for each errand, and one more read for each of its legs and for its end. Innocent errands that were open at the loss also end without `Lapsed`. Clients of 0.6.0 show a forfeited errand as open.

**What was left** is [another bug](forfeit-runs-calls-at-other-times.md).

**Tests.** `TestAnErrandThatALostBatchMayHaveCarriedDoesNotLapse`, `…IsNotCarriedAgain` and `TestAnErrandThatAForfeitHasPlacedAnewDoesNotLapse`.
