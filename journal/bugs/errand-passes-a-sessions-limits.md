# A session passed its cap and payees by an errand

**Found by** a test that followed the manual as a newcomer. On `examples/payroll`, a key that might pay only 30 to one shop paid a stranger all 5,000 of its account's party.

**Cause.** A party is another account, and its legs run without a session. Authors were to count such spending, but nothing said so, and neither the example nor the tutorial did.

**Fix.** A session's call can place an errand only inside `PayTo`, once that has counted some spending. One count serves one errand. So a program that knows nothing of sessions refuses them. The payroll counts its wages.

**Rejected.** Any count in the same call: a fee of 1 would open the whole party. Refusing the errands of calls that a session has scheduled: a loan that a session had taken could then never be liquidated. [A later fix](scheduled-errand-passes-a-sessions-limits.md) refuses the scheduling instead.

**Cost.** Version 7 (`UncountedErrands`). Sessions can no longer make calls that place errands without counting them.

**Tests.** `TestASessionPlacesOnlyTheErrandsThatItsCallCounts` and `TestASessionsWagesKeepToItsCapAndPayees`.
