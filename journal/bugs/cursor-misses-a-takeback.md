# A gateway that had missed a takeback served the new results

**Found by** a reading of [an earlier fix](lost-takeback-is-missed.md), and then a test of gateways.

**How it showed.** In simulation, a gateway was cut off from the sequencers and not from the executors. It passed on results from after `--new-results`. Its cursor cannot name that change, so a follower who stops there keeps void results if a recovery loses it.

**Cause.** Nothing in a signed span tells which run it is from.

**Fix.** A gateway's questions for spans and listings name its newest slot. An executor answers none from before its chain's last takeback.

**What lost.** A barrier after each answer: it would cost every follower a round of the sequencers.

**Cost.** Two messages between nodes have one more number. Such a gateway serves no history of that chain until it has caught up.

**Test.** `TestAGatewayThatHasMissedATakebackGetsNoResultsFromAfterIt`.
