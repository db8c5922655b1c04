# A batch that was given up kept bundles from any answer

**Found by** the simulator, in about one of 70 seeds with lost batches. At 38607cc9 the fast seeds 2,000,000,156, 2,000,001,014, 2,000,001,139 and 2,000,001,159 show it.

**How it showed.** A bundle with a lying chain never ended. A dead chain does the same. In seed 2,000,000,241 a gateway refused every fetch for 20 s as `overloaded`. We take that for clients' reads of lost sections, since it passes with this fix.

**Cause.** The log's proof of an abort reads the silent chain's sections, to find the first copy. It waited for those that were given up too. And a gateway that had saved the bundle in such a batch
tried only that place, and never the expiry.

**Fix.** That a bundle did not commit follows from the verdicts, with a readable copy or the expiry. That rule is unchanged, and a lost batch still counts as work whose deadline must have passed.
Only the place and reason need the first copy. So gateways and both clients read no batch that was given up, and take none as a proof's copy. If one comes before the first readable copy,
the log's word has no place or reason. The sum is then another chain's reason by the usual rule, or `disputed`.

**What lost.**

| option | why not |
|---|---|
| pass over the lost sections | a later copy has no verdicts, so the answer would be a timeout that blames an honest chain. With no copy it would be "expired", for a bundle that a chain has aborted |
| take the place from the verdicts | a chain need not have voted on a copy that it got |
| a new cause, or an error | `disputed` already says "no effect, and no proven reason", and plain HTTP callers know it |

**Cost.** A lying gateway can turn such a bundle's reason into `disputed`, though its chains answer. It cannot change whether it committed. A bundle whose only copy is lost waits for its expiry.
Clients of 0.4.0 still ask for the lost sections, and so get no answer until the chain gives its own.

**Test.** `TestABundleInAGivenUpBatchEndsThoughItsChainsAreSilent` and `TestAGivenUpBatchHidesOnlyTheReasonsOfLaterCopies` in `internal/gateway`, and TypeScript's
"a proof from the log reads no batch that was given up". `TestACommitInAGivenUpBatchIsNotCalledAnAbort` held before too.
