# A busy chain that had stopped took calls for 80 slots, not 26

**Found by** a review of loosened tests.

**How it showed.** `TestACutOffChainIsRefusedSoonAndServedAgainSoon` failed as release 0.4.0 has it.

**Cause.** [The fix for short stops](short-stop-refuses-a-busy-chain.md) put off the refusal of all callers, though only bundles are lost by one.

**The fix that was undone** (0fcf32ae). With 256 legs and 26 silent slots, a gateway refused transactions again. It spared bundles, and callers that had sent the chain one in the last minute.
A test of gateways then paused a chain for 0.8 s on real processes, and a caller whose first bundles followed a refused call lost 312 of 1,870 and 269 of 1,942. Its transactions were refused too.

**Why there is no other.** The manual of 0.4.0 promised both that a stop of under 80 slots costs only time, and that a busy chain is refused after 26. At the 26th slot, a stop of 50 slots looks just like a death,
and a gateway cannot know what a caller sends next. The first promise holds now, for every caller.

**Cost.** A dead chain's callers hear `chain_lagging` after up to 80 slots. What they send from the 26th on waits in the gateway, and takes no room in the log.

**Tests.** `TestAShortStopGetsNothingRefusedAtAnyRate` has a caller without bundles again. `TestAShortStopOfABusyChainGetsNoCallerRefused` has each kind of caller.
`TestACutOffChainIsRefusedSoonAndServedAgainSoon` requires that nothing is ordered from the 30th slot, and that all is refused from the flag on.
