# A gateway forgot the last pause during the next

**Found by** a run of `TestAGatewayAllowsForThePausesOfAMachineThatABareQuorumNeeds` at other seeds. It failed at 2 of 20.

**Symptom.** While a quorum had no member to spare, calls were refused as `unavailable` 1.5 s into a pause. The manual allows up to 2 s more than the usual second.

**Cause.** The allowance is twice the longest recent pause, and that memory fades with the time since the last save. In a pause nothing is saved, so it faded while it was needed, and the allowance could never pass 0.8 s.

**Fix.** It fades only between saves that come, and while nothing waits.

**Cost.** If such a quorum then loses a member for good, calls wait up to 3 s before they are refused, where they waited up to 1.8 s (computed).

**Test.** That test now also has a pause of 2.5 s, which fails without the fix at the default seed.
