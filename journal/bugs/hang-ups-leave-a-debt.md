# Calls that were given up left a debt that every watcher waited out

**Found by** a test of the gateway under stress.

**How it showed.** One caller gave up heavy calls after 20 to 50 ms, for 10 s. A minute after it had left, others' `Watch`, `History` and large JSON calls
still had no answer (that test's figures).

**Cause.** The budget of processor time charged work before its wait, and gave nothing back when the call ended.

**Fix.** The budget is a real queue. Work is charged when it is let through, and a call that ends leaves the queue.

**Options that lost.** Giving a reservation back, which does not wake those who already sleep behind it. A lock that the first waiter holds,
since a watcher writes heartbeats while it waits, and one slow reader would hold up all.

**Cost.** None that was measured.

**Test.** `TestWorkThatIsGivenUpLeavesNoDebt` in `internal/process/api`, where light work waited 90 s.
