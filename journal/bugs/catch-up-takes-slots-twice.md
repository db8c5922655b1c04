# Catching up needed about twice the line that keeping up takes

**Found by** a review of ordering, on real processes. The figures are that review's.

**How it showed.** Keeping up took 1.4 Mbit/s. After missing 6 MB, a sequencer caught up at 3 Mbit/s, and fell further behind at 2.

**Cause.** A sequencer that is far behind was still sent all proposals and votes. It keeps 4,096 views of them. If fetching what it missed
takes longer than those last, about a minute, it drops them and must fetch them too.

**Fix.** Each of its questions about views says which view it lacks first. A peer that is over 256 views further sends it no proposals, votes or
notarized blocks for 3 s, or until it asks from nearby or votes. It learns how far the log is from the answers, and takes all slots as history. This
rests on the node's own word, and to the protocol it is a loss of messages. If the quorum comes to need it, the log stands, and it catches up and asks again.

**What lost.** Keeping more views only moves the limit, and costs time as well as memory: `resolve` walks the whole chain of held blocks.

**Cost.** A node that catches up in one leap may hear nothing until it next asks or votes, which is about a timeout.

A limit on bandwidth in the simulator did not show the bug, even at 1.1 times the need. Its blocks are small, and history gets a fair share of the
line. So the test holds history up, and counts the slots that come twice. The fix was not measured on a thin line with real processes.

**Tests.** `TestALongCatchUpTakesEachSlotOnce` and `TestALaggardThatTheQuorumComesToNeedIsSoonHeard`.
