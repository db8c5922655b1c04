# A timeout blamed the healthy deciding chain

**Found by** a test of execution. It froze one chain for 130 slots. The bundle timed out, and its verified abort named the other,
deciding chain, which had been well throughout.

**Cause.** A deciding leg may not run in the last 80 slots before the deadline, since its report might land too late. The timeout
named the first chain without a yes, and that is the decider once all others have said yes, however late.

**Fix.** `wire.LateYes` says whether a yes left the decider no turn. Chains note such a yes, and blame its chain. The proof from the log
does the same, in Go and in TypeScript.

**What lost.** Aborting as soon as the late yes is in: a lying decider could still say yes, and the log would then have every yes
for an aborted bundle. Going by the rules of the deadline's slot: a chain cannot note anything in a slot of version 2 without
changing its root, so all go by the rules of the slot that has the yes.

**Cost.** One byte for each open leg.

**Tests.** `TestATimeoutIsDueToTheChainWhoseYesLeftTheDeciderNoTurn` in `internal/executor/resolve` and `internal/protocol/proof`, the like in
`endings.test.ts`, and `TestADeciderThatHadATurnIsBlamed` for the slots on both sides of the last turn.
