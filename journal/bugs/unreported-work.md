# No report covers a scheduled call that was the last work

**Found by** a test of executors, on real processes.

**How it showed.** A program changed under its version, and all executors replayed. A scheduled call's final outcome changed, and none stopped.

**Cause.** Only a batch made a chain owe a heartbeat, so the log had no fingerprint from after the call. The same held for a migration, and for a call that ended after its heartbeat.

**Fix.** From version 5 on, any slot with a write, or an outcome other than a timeout, owes one. A migration does so as it ends.

**Options that lost.** Heartbeats during a migration would pin its first steps, which a mended program may have to replace.

**Cost.** At most one more report after a chain's last work.

**Tests.** `TestAReportCoversAScheduledCallThatWasTheLastWork` in `internal/resolve`.
