# A node died once the reader of its log had gone

**Found by** a test of deployments.

**How it showed.** Status 141 at the next warning, perhaps long after the fault, and with no word.

**Cause.** Go ends a program that writes to a broken descriptor 1 or 2, even if its parent ignores SIGPIPE.

**Fix.** The `node` command ignores the signal. The lines are lost, and the node goes on.

A reader that stays and does not read would block the node's loop once the pipe is full (found by reading). So a line is waited for
for 100 ms. After that up to 1,024 queue without a wait, and further ones are lost.

**Rejected.** Never waiting: the last lines before an exit would be lost even with a sound reader.

**Tests.** `TestANodeIsNotKilledByALogThatNobodyReads`, `TestALogThatIsNotReadHoldsNobodyUpAndGoesOnLater`.
