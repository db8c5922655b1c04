# One declined call hindered its signer for eleven minutes

**Found by** a review of [the cost of one lane](early-positions-fail-payments.md).

**How it showed.** After any decline or timeout, prompts that were answered in another order ended as `out_of_order`, and kept bytes were overtaken, until ten minutes past that call's expiry.

**Cause.** Later calls must stay in the lane of a call that may yet run. The clients did not notice when it no longer could.

**Fix.** The first commit in that lane on each of its chains ends the binding. It counts only if its id has had no other position, since an outcome does not say which was ordered.

**Cost.** Bytes that are taken between the two can still be overtaken: they and the next call must both keep out the given-up one, and a position is in only one lane.

**Test.** `TestACallThatWasGivenUpBindsNothingOnceALaterOneHasCommitted`, the test after it, and its like in `endings.test.ts`. `TestBytesThatAreTakenJustAfterACallWasGivenUpCanBeKept` is expected to fail.
