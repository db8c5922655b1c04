# A call failed for funds that its sender's later call had taken

**Found by** a record of clients under version 5 of the rules.

**How it showed.** A stock had 12. Ann's first call, for 8, waited for another key. Her second took 4, and Bob took 1. The first failed as `insufficient`, which no history with her calls in order gives.

**Cause.** A later call passes if it leaves room for the earlier one. But that claim binds no other sender, and nothing recorded that the room had been shared.

**Fix.** In version 5, a call counts the room that its sender's later calls have used in its counters. If it then lacks no more than that, it aborts as `conflict`, as other calls do that would depend on a later one.

**What lost.** A mark without an amount: `TestALegThatAStrangerLeftShortStillFails` showed that it turns true failures into conflicts. Holding the later call back: one waiting bundle would stop all of a busy sender's payments. Reserving the room against others: anyone could then lock a stock with claims that cost nothing.

**Cost.** Up to 128 waiting calls change with each that passes them, and an item has one more number. That is one sum for all its counters, so a call can get `conflict` though it would have failed anyway. Sent again, it gets the application's error.

**Test.** `TestACallNeverFailsForRoomThatItsSendersLaterCallTook`. The first fix counted a stacked call twice, which `TestACallThatWouldHaveLackedRoomAnywayFails` shows.
