# `supply` ran out of fuel on a sound exchange

**Found by** a test of accounts, on real processes.

**How it showed.** With 200 traders in every market it exited with the status of books that differ.

**Cause.** It asked for 200 accounts at a time, and an application decides how much fuel one takes.

**Fix.** A list that runs out of fuel is halved.

**What lost.** A budget in the query would change its answer for installed clients, and help no chain that runs an older program.

**Cost.** Some wasted queries on such chains.

**Test.** `TestAccountsAreCountedOnceHoweverFewFitAQuery`.
