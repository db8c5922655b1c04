# A shared executor signed a report that it knew to be void

**Found by** a test of lost batches, in the simulator's fast seed 2,000,003,152.

**How it showed.** `same_as_twin` broke on a report of slot 2,229, just after slot 2,230 had made its chain take batches as empty.

**Cause.** The seat queued the report before it knew of the loss. The node learnt of it within the same round, and signed at the round's end.
The log refuses such a report, so nothing was lost and no client was misled.

**Fix.** `sendShares` drops the reports that the log would refuse for that reason.

**Option that lost.** The check could go by what the seat knew in its turn, but would then be weaker.

**Cost.** One look at the registry for each report.

**Test.** `TestNoReportIsSignedOfASlotThatIsKnownToRunAgain`.
