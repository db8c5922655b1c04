# One failed login ended the indexer

**Found by** a review of what the code assumes about PostgreSQL.

**How it showed.** By reading: a short outage of authentication, or an internal error, ended a running indexer.

**Cause.** The classes 28 and XX were not among the errors that pass.

**Fix.** They are retried, with a warning each time. A wrong password at the start still fails at once.

**Cost.** None.

**Test.** `TestOnlyAnErrorThatNoRetryMendsEndsTheIndexer`.
