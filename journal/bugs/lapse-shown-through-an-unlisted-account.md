# A view showed a lapse through an unlisted account, and a stranger's list made others stale

**Found by** the reviews of [two](errand-commits-after-its-end.md) [earlier](overdue-errand-breaks-other-views.md) fixes.

**How it showed.** While an errand was overdue, a contract that it reaches only through another said that it had lapsed. And anybody's errand could list a contract, whose views of interest then came from an older block.

**Cause.** The server took an errand's list of accounts for what it can change. That list is both too short and the stranger's to choose.

**Fix.** What shows a lapse is a comparison that comes out one way before the end and the other way after it. For an answer that depends on the time, the server now watches the comparisons of both runs.

| the run reads | it is in doubt if |
|---|---|
| the party, which no stranger can name | its answer differs, as before |
| a listed account | also a comparison has flipped, or the answer has the time itself |
| any other | also a comparison has flipped, on the state of two seconds before the end. It must be of the time itself, or not have flipped in the second before |

| option | why it lost |
|---|---|
| run the errand's leg to see what it writes | the server has neither its messages nor its open amounts, and the stranger chooses which calls fail without them |
| the accounts that the placing call wrote | an order's end may have been stored by another transaction |
| have the chain announce the leg's holds | it is exact, but a new kind of outcome for every reader of history. A stranger's swap would still hold a pool |
| one rule for all accounts | a power by squaring flips in every second, so any overdue errand would make all compound interest stale |

These were settled by argument.

**Wrong guess.** That the third rule could use the block's own state. Any contract that had stored the time since the end then failed its check of a subtraction, which looked like a flip.
The state just before the end was still too new: a test on real processes found that a busy pool's `block.timestamp > last` flips there. It also hid a lapse in a list, behind an order that had ended a second earlier.

**Cost.** Only while an errand is overdue, and only for answers that depend on the time: up to three traced runs for each end. A view whose own deadline passes meanwhile now goes back even if it is not listed.

**What is left.** The server cannot tell another deadline from the errand's, so a stranger can still make such a view stale for some seconds. `TestAStrangersErrandLeavesAViewThatComparesTheTime` is expected to fail.
A lapse in an unlisted account is missed if it is found by an age, and the same instruction had flipped for something else in the second before. `TestNoListOfAgesShowsALapse…` is expected to fail.

**Tests.** `TestNoListShowsALapseBehindAnOrderThatEndedASecondEarlier`, `TestNoViewShowsALapseThroughAnAccountThatTheErrandDoesNotList`, `TestAStrangersErrandLeavesAViewThatOnlyComputesWithTheTime` and `TestAContractThatStoresTheTimeIsNotInDoubtForAnUnrelatedErrand`.
