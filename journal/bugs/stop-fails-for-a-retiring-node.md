# `start` failed at Ctrl-C if a replaced node was just leaving

**Found by** the test of the operator's guide, once, on a busy machine.

**How it showed.** `start` exited with an error that named the replaced storage node, whose exit status was 3.

**Cause.** That status is only reported while the nodes run, but counted as a failure if it came after the signal to stop.

**Fix.** It is no failure then either. The node's log says why it ended.

**Cost.** None.

**Test.** `TestANodeThatRetiresAsItIsStoppedHasStoppedCleanly`.
