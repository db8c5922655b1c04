# An idle chain's "not found" took 150 ms, so a test held only for its seed

**Found by** a run of `TestNothingPassesASubmissionWhoseRefusalTakesTime` with other seeds. It failed for 18 of 20, so nearly any change of a node's messages could break it.

**Cause.** A gateway takes "not found" only as of the slot at which it joined. An idle chain's executors have not heard of that slot, and fetch it when they are asked.
The gateway asks again when its barrier passes, which races with that fetch. If it came first, the next try was 150 ms later.

**Fix.** After a quorum's answers that are too old, the gateway asks again after 20 ms and two round trips, once for each lookup. A shorter pause for all tries would have added load to executors that lag.

**Cost.** At most one more question for each lookup.

**Test.** `TestARestartedGatewaySoonSaysThatAnIdleChainHasNoSuchID`. It and the test above pass for 20 of 20 seeds.
