# A later Take used up the funds of a leg whose forecast had ended early

**Found by** a test of the core, on processes. One bundle opened Alice's account, the next spent 60 of her 100, and a transaction paid 60. The transaction
committed, and the second bundle failed as `insufficient`, which is not worth a retry.

**Cause.** The second bundle's forecast failed before its `Take`, since the account was not open yet. A leg that leaves its forecast is compared with the
later calls that passed it, but by modes alone, and two changes of a counter never conflict.

**Fix,** under version 3. A run that fails for more room than it forecast conflicts with any later call that changed that counter, and aborts as `conflict`.
Reading for more gave the reverse: a later `Take` that failed for lack of an unforeseen `Add` left no trace. A run that fails now leaves its keys, as reads.

**What lost.** Having a failed forecast claim everything, as a failed rehearsal does. A dead chain would then stop all calls of its senders.

**Cost.** Such a bundle still does not commit, but says that its order was the reason.

**Tests.** `TestALegThatOutrunsItsForecastLosesNoRoomToALaterCall`, and `TestALegThatAStrangerLeftShortStillFails`.
