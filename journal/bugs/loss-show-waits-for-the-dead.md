# `loss show` waited for dead nodes at each question

**Found by** a test of lost batches, and listed as a known issue.

**How it showed.** With more storage nodes gone than a pack bears, the search took several minutes for each thousand batches. In the simulator 16 questions, which cover a thousand, took 208 s.

**Cause.** A node that reads a pack asked each dead member anew for each request, half a second apart, and waited 10 s for the last. Only a row that was known to be damaged cut that short.

**Fix.** A member that has let a question expire, and has said nothing since it was asked, is not asked until it speaks again. One that runs speaks each second. The answer still names it as unheard,
so the search calls a batch lost only if the operator has named that member as gone. The same 16 questions take under 2 s.

**What lost.** Leaving out every member that has been silent for 3 s. On a thin line a member's words can be that late while its chunks still come.

**Cost.** None measured. The first question still waits.

**Test.** `TestASearchWaitsOnlyOnceForMembersThatAreGone`.
