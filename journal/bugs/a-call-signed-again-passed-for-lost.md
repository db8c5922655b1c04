# The test of upgrades took a call that was signed again for a lost one

**Found by** the test of a rolling upgrade from 0.5.0, in one run of three.

**How it showed.** It said that a submission "was saved at {Slot:2861 Batch:0}, and is lost". The disk was four fifths full, and that was the first guess. The second was a false proof of expiry.

**Cause.** The test was wrong. Its network was kept, and started again: the submission had committed, and `fetch` rebuilt it from that very batch. Only its position and signature differed from the bytes that the test had noted before `Send`.
The upgrade's outage had made the client give up some calls, and `Send` then signs the next ones at a later position, as `Submission.Bytes` and the changelog of 0.5.0 say. Over 2,000 calls of that run differed in this way, and no other.

**Fix.** The test compares the id and all that the signatures cover. It requires an outcome as before, which no call with a bad signature gets. It also says which of the two is missing.

**Test.** On the kept network the old check fails every time. The new one finds all 15,064 saved submissions, 15,052 outcomes, 3,625 roots and the balances as they were told.
