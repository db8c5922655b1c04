# A chain's window stayed narrow after any calm

**Found by** a test of the gateway under stress.

**How it showed.** A quiet chain's executors paused twice for 150 ms, each time with one payment in flight. After 15 s of calm,
868 to 955 of a burst of 1,000 were refused (that test's figures).

**Cause.** An open window is bounded while its delay grows, by the rate at which work leaves meanwhile. That sample ended only
when prompt work left. So two late submissions, however far apart, counted as one growing queue with a tiny rate.

**Fix.** An empty window has no queue, so the sample and the bound end with it. The gateway's window has the same code.

**Option that lost.** Ending it after a second in which nothing leaves. A chain that takes seconds for one slot is just when
the bound is needed.

**Cost.** None.

**Test.** `TestLateWorkFarApartIsNoQueue` in `internal/gateway/admission`, where 992 of 1,000 were refused.
