# A call behind a timed-out bundle aborts if it reads the time

**Found by** a test of [an earlier fix](stale-time.md), on real processes. No release had it.

**How it showed.** Users sent a bundle with a paused chain, and then a transaction on the same key. Of 30 that read the time, 24 aborted as `conflict`. Under version 4 all commit.

**Cause.** Both had one slot, so the bundle freed the key at the transaction's own deadline. That slot told no time, and no transaction could wait past it.

**Fix.** A transaction that lacks only the time waits for up to a report age more, and so do its sender's calls behind it. No leg takes holds meanwhile, except for a change of keys.
"No hang" keeps its bound: such a transaction aborts rather than depend on a report from after its deadline.

**Options that lost.** Asking for the time ahead of the deadline brings back the old bug, since the log may pause after the answer.

**Cost.** A leg that is woken while a call waits for the time takes a further run and a round of reports.

**Tests.** `TestACallWhoseTurnComesAtItsDeadlineWaitsForTheTime` and the two after it, in `internal/executor/resolve`.
