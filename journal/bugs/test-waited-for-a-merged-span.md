# A test of followers sometimes ran for ever

**Found by** a run of CI.

**How it showed.** `TestAFollowerEndsAtARefusedUpgradeOnlyIfCallsHaveLongPassedMeanwhile` hung in about one of 200 runs.

**Cause.** It waited for a span that ends at slot 1000. After the outage many spans come at once, and the client rightly merges those that have arrived.

**Fix.** It takes the first span, and requires that it begins at that slot.

**Cost.** None.

**Test.** The same test.
