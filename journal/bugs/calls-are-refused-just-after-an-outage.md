# A gateway refused a few calls just after the log's outage

**Found by** a review of loosened tests. `TestCallsKeepTheirOrderJustAfterAnOutage` had come to leave out up to 19 refused calls of 400.

**Symptom.** A gateway that was taking calls refused two or three as `unavailable`, and then took their sender's later ones. Those overtook them.

**Cause.** A log that has stood first makes its open train final. That slot is as old as the outage, so the gateway took itself to be behind, until the next slot came a moment later.

**Fix.** An old train after a long silence proves nothing by itself. Calls wait in their order until the next train, as they do after the gateway's own pause, and for at most a second. If that train is old too, the gateway is behind, and refuses them.

**What lost.** To wait for the whole second: `TestAGatewayThatReturnsTakesNothingUntilItHasCaughtUp` failed, since a gateway that had been cut off then held calls that its clients should have taken elsewhere.

**Cost.** Such a gateway holds calls until its second train comes. If the log had several open trains, a few calls can still be refused.

**Test.** That test checks all 400 calls again. Without the fix 2 of its 12 cases fail.
