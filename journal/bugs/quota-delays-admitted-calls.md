# A caller over its quota had its admitted calls delayed

**Found by** a test of [an earlier fix](refusals-were-not-slowed.md).

**How it showed.** With a quota of 200 calls a second and 600 offered on one HTTP/2 connection, the served ones took 7 s.

**Cause.** Each refusal delayed the connection's reads by 5 ms. Past 200 refusals a second, its backlog only grew.

**Fix.** That part of the earlier fix is undone: over HTTP/2, a refusal for a quota delays nothing.

**Rejected.** A shorter delay moves the same backlog to a higher rate. Delaying only the refusal's reply fills the connection's streams.

**Cost.** Such a flood took a gateway's CPU time, as it did in 0.4.0, until [a later fix](flood-past-a-quota.md).

**Tests.** `TestCallsOverAQuotaDelayNoOthersOfTheirConnection`.
