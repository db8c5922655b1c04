# A node died once the reader of its log had gone

**Found by** a test of deployments.

**How it showed.** Status 141 at the next warning, perhaps long after the fault, and with no word.

**Cause.** Go ends a program that writes to a broken descriptor 1 or 2, even if its parent ignores SIGPIPE.

**Fix.** The `node` command ignores the signal. The lines are lost, and the node goes on.

**Left.** A reader that stays and does not read blocks the node at a line of log once the pipe is full.

**Test.** `TestANodeIsNotKilledByALogThatNobodyReads`.
