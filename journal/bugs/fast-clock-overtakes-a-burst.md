# A fast clock had a burst overtaken on a healthy network

**Found by** a test of the TypeScript client, whose clock was 3 s fast. Some of 50 payments aborted as `overtaken`. Go did the same.

**Cause.** A call that a gateway called `not_yet_valid` left its line, so that it would hold up no other. That is right for one that is dated ahead, which has no position.
These had positions, and came back in any order.

**Fix.** A call with a position stays in its line. The cost is that its signer's later calls on that chain wait as long as the clock is ahead.

**Tests.** `TestABurstFromAFastClockIsNotOvertaken`, and its twin in `line.test.ts`. The older tests that nothing waits for a call which is not valid yet now date it ahead.
Their first input is in `TestASubmissionWaitsForNoneThatOnlyAGatewayCallsNotValidYet`. It passes since the client asks each other gateway at once, and tries the held call again whenever a new one joins behind it.
