# A waiting payment committed on a suspended chain

**Found by** a test of the clients' record.

**How it showed.** A transfer waited for an open bundle, and committed 3 s into its chain's suspension.

**Cause.** A chain looked at its suspension only as a transaction took its place.

**Fix.** From version 7 (`LateSuspensions`) it looks before every try. A scheduled call that aborts so is made again after the suspension. A bundle whose yes the log already has may still commit, since its other chains do.

**Test.** `TestAWaitingTransactionAbortsIfItsChainIsSuspended`.
