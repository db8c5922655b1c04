# A call that a timer wakes runs at an old time

**Found by** a test of accounts, on real processes.

**How it showed.** A session's payment waited behind a stuck bundle while the sequencers paused. It ran and committed 16 s after the session's end.

**Cause.** An empty slice tells no time, so the call was judged by that of the last slice. Any deadline that a call checks with `ctx.Time()` had the same flaw.

**Fix.** From version 5 on, such a run is discarded if it read the time or a session signed it. The chain sends a report, and runs the call when a slice next tells the time (`untimed.go`).

**Options that lost.** A time in empty slices would make executors fetch slots that they skip today. Trying again in each slot would burn the call's fuel.
Changes of keys are exempt, since a revocation may get its turn only at its deadline.

**Cost.** A further run and a round of reports, on an idle chain only. That wait [may outlast the deadline](no-time-at-the-deadline.md).

**Tests.** `TestACallThatATimerWakesSeesThePresentTime` in `internal/executor/resolve`.
