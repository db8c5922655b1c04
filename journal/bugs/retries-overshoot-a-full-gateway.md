# A sender's retries overshot a full gateway

**Found by** a run of CI.

**How it showed.** `TestAFloodKeepsAGatewayBusyAndOffersItLittleMore` failed in 6 of 800 runs. The Go client usually sent 12% more than was served, and at times 27%.

**Cause.** After a refusal, a sender's line doubled its burst at each step. So the burst that filled the gateway was as large as all before it. That usually ended after a second, but by the retries' random pauses it sometimes lasted.

**Fix.** A burst has at most a quarter of what went before it. In 800 runs the excess was 2 to 8%.

**What lost.** Seeding the pauses, which would have hidden the slow mode.

**Cost.** After a refusal, a line of 1,024 takes about 160 ms to go out, where it took 40 (computed).

**Test.** The same test, which now holds its bound after every second.
