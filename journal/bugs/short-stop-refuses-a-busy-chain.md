# A short stop of a busy chain had bundles refused

**Found by** a test of gateways, on real processes. At 2,000 submissions a second, three pauses of 0.8 s failed 237 and 409 bundles (the report's figures).

**Cause.** [The earlier fix](a-short-stop-refuses-bundles.md) let work go on only until a chain had 256 legs from a gateway. Its tests had one light load.

**Fix.** The bound is what the chain had lately run in the time until the log flags it. It is fixed when the chain begins to be shed, so a flood during the stop cannot raise it.

**An option that lost.** A larger constant is too small for some rate, and lets a slow chain's flood hold keys on other chains.

**Cost.** When a busy chain dies, up to 80 slots of its urgent bundles wait for their deadline and hold keys elsewhere. Its other callers are refused after 80 slots, and were after 26.

**Tests.** `TestAShortStopGetsNothingRefusedAtAnyRate`. `TestACutOffChainIsRefusedSoonAndServedAgainSoon` had required refusals from the 30th slot. The manual promised both that and that a short stop costs only time, and the second promise won.
It now requires that nothing more is ordered from then on, and that all is refused from the flag on.
