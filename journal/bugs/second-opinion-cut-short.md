# A good gateway that was far, paused or down lost its say

**Found by** a review of the clients' new failover.

**How it showed.** With a near gateway that lied and a good one 160 ms away, `lookup` denied a committed payment. A follower
from the next slot ended with a liar's `malformed` while the good gateway restarted. By reading: a request could bounce between
a gateway that refused it and a silent one at each check of health, and TypeScript never learnt a registry that took over 2 s.

**Cause.** The check of health left a gateway that had been silent for 120 ms for any sound one, even the one whose word was in
doubt. The cancelled call counted as an outage, which a denial outweighs. The search for a follower's first slot used the
failover of an ordinary call. TypeScript's patience for a registry counted the whole download.

**Fix.** `failover.betterOff` decides for submissions, reads and calls alike: an attempt gives way only to a gateway that could
do better with this request. The search for the first slot has the follower's failover. TypeScript waits for a registry while
its bytes arrive, up to a minute, and asks each gateway for one at a time.

**Rejected.** A longer silence for all requests, which slows every real failover. Waiting for a gateway that cannot be
connected to: a search of a thousand chains would wait for it at each.

**Cost.** In Go, the first `not_found` beside a gateway that has just frozen takes about 3 s. A gateway that drips its registry
can hold one TypeScript follower for a minute.

**Tests.** `TestAGatewayThatPausesHasItsSay`, `TestAFollowerFromTheNextSlotMissesNothing`, `follow.test.ts`.
