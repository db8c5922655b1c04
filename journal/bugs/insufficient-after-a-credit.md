# A transfer failed as `insufficient` after the credit that covered it

**Found by** a test of the clients' record, and one of execution. A chain's history had a credit of 1,000 in slot 27, and the
failure of a payment of 500 in slot 32. The first test counted 9 such among 48,512 failed transactions.

**Cause.** A `Take` does not wait for what later bundles may add, so it fails as if it came before them. That is true only if the
failure is final at once. With an unconfirmed deciding leg on the same counter it was stacked, and the later bundle committed under it.
Reads that pass a counter's holders had a guard against just this, which `Change` did not use.

**Fix.** Under version 3 of the rules, a `Take` that the ignored gains would have covered counts as passing the holders. It is
final at once, or it waits.

**What lost.** Marking every failed `Take` on a held counter: one that fails in any case would wait for nothing. A leg's no is left
as it is, since an abort is listed when its verdict lands, and has no place in the serial order.

**Cost.** Such a transaction may wait for the patience, and then ends as `conflict`, which is worth retrying.

**Test.** `TestATakeDoesNotFailAfterTheCreditThatCoversIt` in `internal/executor/resolve`.
