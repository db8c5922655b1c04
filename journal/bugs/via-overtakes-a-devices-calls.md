# A device's call for a chosen gateway aborted its signer's other calls

**Found by** a check of clients' records on real processes, with no fault. A signer with a device sent every fourth payment with `Via`, and 198 of the other 300 aborted as `overtaken`. (The figures are that check's.)

**Cause.** Such a call joins no line, so a key signs it without a position. A device's or a wallet's was signed before the client knew, and passed the line with a higher number.

**Fix.** If this process has had a position signed that has yet to leave, the call takes its turn like any other. It goes to the chosen gateway unless its signer has unsaved calls at another.

**What lost.** Asking the device for a signature without a position: a wallet cannot be asked, and a device would sign twice.

**Cost.** `Via` is only a preference for such a call. A copy of one that has left, and parsed bytes, go as before. TypeScript has no such option.

**Test.** `TestACallForAChosenGatewayOvertakesNoneAndIsNotOvertaken`, of which the case of `SignAt` failed before. The first check's own case now has 400 commits.
