# A certificate spent the leader's grace behind the check of another

**Found by** a test of a sequencer's return, `TestASequencerThatReturnsLeadsOnlyOnceItsLinksCanBeBack`, at other seeds than its own.

**How it showed.** At 2 of 20 seeds the slowest bundle took 81 and 89 ms, where 80 are allowed. The return had no part in that. Both times two gateways' certificates
reached the leader about a millisecond apart, within its grace, and the block had only the first.

**Cause.** A sequencer runs one check of signatures at a time, unless many wait. The grace has room for one slow check, and not for two in a row.

**Fix.** While its block is due and waits, a leader starts each check at once. At 30 seeds the slowest bundle then took at most 78.5 ms.
A longer grace (not built) would delay every block that waits for a gateway in vain.

**Cost.** A leader may check two small batches of signatures in place of one.

**Left.** A certificate that comes after the grace still waits a slot, so a rare seed can still pass 80 ms.

**Test.** `TestCertificatesThatComeInTheGraceDoNotWaitForEachOthersChecks`.
