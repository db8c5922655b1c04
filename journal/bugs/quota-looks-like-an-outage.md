# A quota was reported as an outage, or as a loss

**Found by** tests of the clients and of the operator's tools.

**How it showed.** Past a quota of streams, calls gave `unavailable`. Under a low quota of requests, `audit` called sound
slots unreadable.

**Cause.** The client dropped the code with which a gateway ended a stream. The audit's 32 workers used up the command's
second of retries.

**Fix.** A stream that ends for load keeps its code. `Overview` and `ProveBatch` retry shed load until `Timeout`.

**Rejected.** Fewer workers, which a lower quota defeats again.

**Cost.** An audit under a quota takes as long as the quota needs.

**Tests.** `TestAQuotaOfStreamsKeepsItsCode`, `TestAnAuditWaitsForItsQuota`.
