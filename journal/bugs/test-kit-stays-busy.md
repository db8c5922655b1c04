# The test kit refused what a network commits

**Found by** a test of applications. Of 80 calls that each add to 500 counters, a network committed all, and `apptest` 46.

**Cause.** Heavy calls are paced by the chain's time, and the kit's time stands still, so their allowance never came back.

**Fix.** Each `Run` begins on a rested chain. Bundles that are run together still meet the pace.

**What lost.** Moving the kit's time on, which authors' tests of deadlines rely on not to happen.

**Cost.** None.

**Test.** `TestHeavyCallsOneAfterAnotherAllCommit` in `app/apptest`.
