# Followers ended, or fell behind for good

**Found by** tests of the clients.

**How it showed.** A slow loop, or a log that stood for a minute, ended them as `unverified`. A gateway that gave one true
span every 2.5 s kept them ever further behind. TypeScript never got a span that took over 3 s to arrive, nor learnt of new
gateways. By reading, Go was stuck at 24 s, and at a registry that took over 2 s.

**Cause.** An old header counted as a forgery. Patience counted whole spans, and any span renewed it. TypeScript listed its
gateways once.

**Fix.** For a follower an old header is an outage. Arriving bytes extend the wait, up to a bound that doubles when it was
too short. A follower notes the newest final slot, and tries another gateway if 10 s of waiting do not take it there.
TypeScript asks for news and lists the gateways after each failure.

**Rejected.** Doubling every wait without bound: after a long outage a dead connection would hold a follower for as long
again. Leaving only when the distance grows: a liar could keep it large and steady.

**Cost.** A follower with a clock that is over a minute ahead waits in silence. A long catch-up changes its gateway after
each 10 s of waiting.

**Tests.** `TestAFollowerGoesOn`, `TestARegistryThatIsSlowToArriveIsLearnt`, `follow.test.ts`. Two of the last first passed
without the fix, since their fakes had no buffer and ignored aborts.
