# A holder strayed to a key for which its sender's later call had failed

**Found by** a test of the clients, on processes. Ann's prepared leg wrote the key that another one names. Her next call read a third key, and failed for its value. A stranger's leg then
joined hers in a group, and made it write that third key. In her order the second call succeeds.

**Cause.** Only a call that succeeded marked its sender's holders as passed.

**Fix,** under version 3 of the rules. One that fails does so too, by the keys that it used.

**What lost.** Going by the reads that a failure leaves: a failed transfer would mark every holder as overtaken, where one that succeeds only has them watched.

**Cost.** Such a holder joins fewer groups, and aborts as `conflict` if its report is missed.

**Test.** `TestALegThatAFailedCallHasOvertakenKeepsToItsKeys` fails without the fix.
