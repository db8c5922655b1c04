# A sequencer that steps in can panic on a new chain

**Found by** a test of sequencers, as a lead.

**How it showed.** In simulated time, one that had missed some finalizations was made to step in. It sent a message to the executors of a chain that its registry lacked. A real link panics at that.

**Cause.** It hurried the chains that owe a report after its newest block, which need not be final.

**Fix.** It hurries only chains that its own registry has.

**An option that lost.** Having links drop such messages would hide the same mistake elsewhere.

**Cost.** None.

**Test.** `TestASequencerThatStepsInHurriesNoChainWhoseRegistrationItHasNotSeenFinal` in `internal/sequencer`.
