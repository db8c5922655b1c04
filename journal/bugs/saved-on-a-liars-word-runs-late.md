# A call that a liar had called saved ran after a later one

**Found by** a review of [what the order left out](calls-outside-the-order.md).

**How it showed.** A gateway said that stored bytes were saved, and kept them. The signer's next call, in another lane, committed first. Both were told as committed.

**Cause.** A call that cannot keep out those before it waited only for one gateway's word.

**Fix.** It now waits for their outcomes, or for the log to bear that word out (`unproven.go`, `client.ts`). The log is read only if a call waits.

**What lost.** Waiting for the outcome alone: a call that is saved on a stopped chain would hold up its signer's bundles, and through those its other chains.

**Cost.** A read of one section for each such call, and its round trip. A call that is given up after an unproven receipt, or that ends with one since `verifySaved` is off, still holds up nothing.

**Test.** `TestACallThatALiarCallsSavedDoesNotRunAfterOneInAnotherLane`, the test after it, and their like in `endings.test.ts`.
