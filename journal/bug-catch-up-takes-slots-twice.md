# Catching up needs about twice the line that keeping up takes (open)

**Found by** a review of ordering, on real processes. The figures are that review's.

**How it showed.** Keeping up took 1.4 Mbit/s. After missing 6 MB, a sequencer caught up at 3 Mbit/s, and fell further behind at 2.

**Cause.** A sequencer that is far behind is still sent all proposals and votes. It keeps 4,096 views of them. If fetching what it missed
takes longer than those last, about a minute, it drops them and must fetch them too.

**Not fixed.** Peers should leave such a node out of the live traffic. That changes who hears a vote, and needs more testing than there was
time for. Keeping more views only moves the limit, and costs time as well as memory: `resolve` walks the whole chain of held blocks, which
is half of the test's time.

A limit on bandwidth in the simulator did not show it, even at 1.1 times the need. Its blocks are small, and history gets a fair share of the
line. So the test holds history up, and counts the slots that come twice.

**Test.** `TestALongCatchUpTakesEachSlotOnce` is expected to fail.
