# No report covers a scheduled call that was the last work

**Found by** a test of executors, on real processes.

**How it showed.** A program changed under its version, and all executors replayed. A scheduled call's final outcome changed, and none stopped.

**Cause.** Only a batch made a chain owe a heartbeat, so the log had no fingerprint from after the call. The same held for a migration, and for a call that ended after its heartbeat.

**Fix.** From version 5 on, any slot with a write, or an outcome other than a timeout, owes one. A migration does so as it ends.

**Options that lost.** Heartbeats during a migration would pin its first steps, which a mended program may have to replace.

**A wrong guess.** At first such a heartbeat was a timer like any other. Executors then expected a slice after each bundle, and left sound sequencers,
as `TestSlowLinksNeitherStretchSlotsNorBringAStorm` showed. It now counts as an alarm, so on an idle network it can take 2.5 s.

**Cost.** At most one more report after a chain's last work.

**Tests.** `TestAReportCoversAScheduledCallThatWasTheLastWork` in `internal/executor/resolve`.
