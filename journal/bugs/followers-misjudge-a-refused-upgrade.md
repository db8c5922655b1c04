# Followers misjudged a refused upgrade

**Found by** a test of the libraries. Go's `Follow` ended for good when a proxy answered 404 or 429 during its gateway's restart. TypeScript's `watch` waited
in silence for ever behind a proxy that passes no upgrades.

**Cause.** The answer to an upgrade cannot tell the two cases apart, and a browser does not even show it. Each library had assumed one of them.

**Fix.** Both end a watch only if the same gateway has taken calls, but no stream, for 10 s. A 429 never counts, where it can be seen.

**Rejected.** Never ending a follower that once had a stream: a proxy's settings can change under it.

**Cost.** Go names a misconfigured proxy 10 s later.

**Also.** A reading of gobwas/ws showed that it refuses `Connection: keep-alive, Upgrade`, which RFC 6455 allows. `frame.Dial` now rewrites that line for it.

**Tests.** `TestAFollowerEndsAtARefusedUpgradeOnlyIfCallsHaveLongPassedMeanwhile`, its twin in `follow.test.ts`, and `TestThroughAProxy`.
