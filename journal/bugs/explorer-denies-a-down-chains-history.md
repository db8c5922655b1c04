# The explorer said that an account had signed nothing while its chain was down

**Found by** reading, in a test of the clients. It was shown in a unit test, and not on processes.

**Cause.** An account's page does not ask a chain that lags or lacks a quorum. Its history named only the chains that were asked and gave no answer, so
with no rows it said "It has signed nothing".

**Fix.** The history names those that were not asked too, and then claims nothing of the whole. So does the panel of queries.

**Test.** `TestAnAccountsHistoryNamesTheChainsThatWereNotAsked`.
