# A stopped shared chain raised no alert

**Found by** a test of monitoring, on real processes.

**How it showed.** All three seats of a chain had stopped for good, and neither NodeDown nor QuorumLost fired.

**Cause.** Those go by `up`, and the process answered for a stopped seat with status 200.

**Fix.** A request for the figures of a seat that does not run fails.

**Cost.** NodeRestarting still sees only the process. A seat that keeps stopping shows as down.

**Test.** `TestWhatDoesNotRunIsNotShownAsRunning`.
