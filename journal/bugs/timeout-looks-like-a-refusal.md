# A Submit that timed out got a refusal, and committed

**Found by** a test of the gateway under stress.

**How it showed.** A `Submit` with `Connect-Timeout-Ms`, while the sequencers paused, got the code `unavailable` with a retry time. It then
committed. The manual says that a refused attempt is never ordered, so a program that goes by the code signs anew and pays twice.

**Cause.** `withCode` gave every call that its context had ended the same code. Only the status and the words differed.

**Fix.** `Submit`, `Follow` and `Stream` get `outcome_unknown`, the one code that already leaves a submission's fate open.

**Options that lost.** No code at all, since every other error has one. A new code, which no existing program would know to be unsafe.

**Cost.** None.

**Test.** `TestACallThatTimesOutHasACode` in `internal/process/api`. It had pinned the wrong code.
