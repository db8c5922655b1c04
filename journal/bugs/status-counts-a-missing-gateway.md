# `status` counted a gateway that had never run

**Found by** a test of changes of members, on real processes.

**How it showed.** A gateway was given another's URL, and `status` called both healthy.

**Cause.** An answer did not say who had given it.

**Fix.** It names the gateway's seat, and the client compares that.

**What lost.** Refusing a URL that another seat has misses two names for one machine.

**Cost.** One field. A URL that spreads requests over several gateways now shows as a fault.

**Test.** `TestWhatDoesNotRunIsNotShownAsRunning`.
