# A flood past a quota was not slowed over HTTP/2, or on a stream

**Found by** a review of the known issues, and of gateways.

**How it showed.** Calls, a stream's messages and a WebSocket's own frames could be repeated as fast as a gateway refused or answered them, whatever the quota.

**Cause.** A delay for each refusal [had held up the calls within the quota](quota-delays-admitted-calls.md), so there was none. A WebSocket's own frames were not counted at all.

**Fix.** A caller has an allowance of refusals, which grows with what it is served. Only those past it delay its connection or stream. Pings, pongs and short fragments count as requests.

**What lost.** An allowance in proportion to the quota would never bind at the default of 250,000 requests a second. A fixed one would bring the earlier bug back for large quotas.

**Cost.** A caller that offers over five times what it is served, and 1,000 a second more, has its admitted calls delayed too. No bound on the work of refusing can avoid that on one connection.
HTTP/2's own pings are answered by Go's server, and are not counted.

**Tests.** `TestAFloodPastAQuotaIsSlowedOverHTTP2`, `TestAFloodPastAQuotaIsSlowedOnAStream`, `TestOnlyAFloodPastAQuotaIsSlowed` and `TestAWebSocketsOwnFramesCountAgainstTheQuota`.
