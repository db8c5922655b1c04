# Scheduled calls are late or out of order

**Found by** a test of executors, on real processes.

**How it showed.** A call that a migration scheduled was a minute late. With slots of 0.5 s, a call for 30 s ahead was 26 s late. Calls for past times started in the order of their names' hashes.

**Cause.** `setAlarm` asked for the time only after an outcome, and took 250 ms for the slowest pace. `Schedule` raised past times to now, and forgot them.

**Fix.** From version 5 on, the alarm follows any write, and counts with the network's own slowest pace. An appointment keeps the past time as its place in its account's queue.

**Options that lost.** Storing the past time as the due time would let an account go ahead of all others, and make the call overdue, and so impossible to replace, within the call that schedules it.

**Cost.** Nine bytes for such an appointment. Networks with slots over 83 ms ask for the time more often.

**Tests.** `internal/executor/resolve/agenda_test.go`.
