# A pass's rate counted for each gateway and each restart

**Found by** a review of the known issues.

**How it showed.** A pass that was used up at one gateway was taken at another, or after a restart, and nothing made up for that.

**Cause.** Each gateway counted only the legs that it had taken itself since its start.

**Fix.** Executors count the legs that take a place, and tell all gateways of a pass that has no room for another like it. A gateway raises its count to what more of them have said than may lie.
So a pass that several gateways have overdrawn waits out its debt. Copies do not count, since anyone can send them. No result depends on any of this.

**What lost.** [The other ways to share a count](../passes.md#who-counts). Gateways cannot count from the log, since they do not have each other's batches.

**Cost.** A new message, `SpentPasses`, which is sent only under version 5 of the rules. An executor of a chain with sponsors encodes each leg again and computes three small digests, and keeps up to 65,536 counts. That was not timed.

**Left.** Bursts that reach several gateways at once are all taken before the debt shows. A lying gateway can store anything up to its quota in any design, as the manual says.

**Tests.** `TestAPassHasOneRateAtAllGateways`, `TestGatewaysAndTheirRestartsAddNothingToAPassesRate` and `TestNeitherCopiesNorALyingExecutorUseUpAPass`.
