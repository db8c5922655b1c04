# An early conflict blamed a call that was never made

**Found by** a check of a record of requests against the promises. After its chain was paused for 1.5 s, a key's only call aborted with "by its turn it needed a key that a later call of its sender had used". This is the early conflict that
[an earlier entry](../order-as-one-state-machine.md) left unexplained.

**Cause.** A missed report marks every holder as squeezed, and so does a sender's other call. The mark did not say which, so both got the second one's words.

**Fix.** A leg notes that its yes has missed the log. If it then lacks room, it gives the detail that the manual has for that.

**Cost.** Version 7 (`MisnamedMisses`), since reasons enter reports. Such a leg has one more byte in a snapshot.

**Test.** `TestAConflictAfterAMissedReportBlamesNoLaterCall`.
