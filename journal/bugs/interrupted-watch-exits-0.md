# An interrupted watch looked complete

**Found by** a test of the command line, on processes. `watch --count 1` and `watch --until-slot N` exited with 0 after SIGTERM, so `watch --event transfer --count 1 && ship` went on with no transfer.

**Cause.** A signal is the only way to end a watch that has no end, so it counted as success for every watch.

**Fix.** A watch that was given an end, and has not reached it, fails with `interrupted`. It still prints the slot to go on from. `audit`, the other command that covers a range, already exits with 1.

**What lost.** Failing every interrupted watch: a service that follows a chain would then fail at each orderly stop.

**Test.** `TestAWatchThatIsInterruptedBeforeItsEndFails` in `internal/tools/cli` fails without the fix.
