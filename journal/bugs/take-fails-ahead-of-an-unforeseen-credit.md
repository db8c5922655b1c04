# A Take failed for good ahead of its sender's earlier credit

**Found by** a test of the clients, on processes. On the exchange Ann sold her position in one bundle, and withdrew the proceeds in the next. The sale filled, but the withdrawal
had already failed as `insufficient`. An open amount did the same with no third party.

**Cause.** A `Take` that fails waited only for a forecast that adds. Hers had seen an order that rests, and so only takes.

**Fix,** under version 3 of the rules. A run that lacks room in a counter waits for its sender's earlier legs that count on it with an uncertain forecast.
A holder has said yes and is not waited for. If a later call has lacked room, the holder may not come to make that room, in a group or after a missed report.

**What lost.** Aborting the deciding leg when it adds past its forecast: both of her bundles would fail, where both can commit.

**A wrong guess.** The first draft watched only holders that were not marked as overtaken. Those keep to their keys, but not to their amounts. One seed in 20,000 showed it.

**Cost.** A call that will fail anyway says so only after such a leg's turn. If that leg's other chain is down, a bundle aborts as `conflict` in place of `insufficient`.

**Tests.** `TestATakeWaitsForALegThatMayYetAddToItsCounter`, `TestATakeWaitsForALegWhoseOpenAmountMayLeaveMore` and `TestAHolderComesToAddNothingThatALaterCallHasLacked` fail
without the fix. So does `TestEveryEndingIsThatOfItsSendersOrder`, which replays random calls in their sender's order, and judges failures as well as commits.
