# A scheduled call that changes another due call

**Found by** a test of executors, on real processes.

**How it showed.** If a scheduled call unscheduled another that was due in the same slot, all executors of the chain panicked, at every start.
If it postponed the other by 30 days, the postponed call was made at once.

**Cause.** `startScheduled` walks the agenda as it was when the slot began, and started whatever each name held by then.

**Fix.** `dueAt` takes the stored appointment for the truth. An empty name is passed over under every version, since no executor ever finished such a slot.
One that is not due is passed over from version 5 on. The quirk `StaleAgenda` keeps the early start for old slots, whose roots were signed.

**An option that lost.** Updating the agenda after each call would change the order of turns in old slots.

**A wrong guess.** The test first expected the other call to vanish. It is overdue, so it moves to a name of its own, and runs in a later slot.

**Cost.** One comparison for each scheduled call (not measured).

**Tests.** `internal/executor/resolve/agenda_test.go`.
