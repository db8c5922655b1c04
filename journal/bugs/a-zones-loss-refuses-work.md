# A zone's loss and return refused work

**Found by** a test of power cuts at the peak, on 12 hosts.

**How it showed.** A zone was out for 10 s, and work was refused for up to 20 s.

**Cause.** Without a spare member, one slow machine delays all work. The gateways' windows took that delay for a queue, and fell to their floor. At the return, the client gave the cold gateway its own share and a survivor's at once.

**Fix.** The windows allow for a bare quorum's pauses, and the client returns in steps. Links keep no data for a dead peer, and a restarted storage node repairs slowly while the log is stretched. [The trace](../a-zones-power-cut.md) has the figures and the cost.

**Still open.** Where all zones share one machine, the return still refuses a few thousand calls at the peak. A crash at twice the peak still takes 4 to 5 s.

**Tests.** `TestAMachineThatABareQuorumWaitsForGetsNothingRefused`, `TestAGatewayAllowsForThePausesOfAMachineThatABareQuorumNeeds`, `TestAGatewayThatReturnsGetsItsWorkBackInSteps`,
`TestDataDoesNotPileUpForAPeerThatCannotBeReached` and `TestANodeThatWasDownMakesUpForItOnlyWhileTheLogKeepsItsPace`.
