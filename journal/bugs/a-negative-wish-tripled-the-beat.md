# Crowded machines that kept up had their beat tripled

**Found by** a test of ordering: the simulator's seeds 1,097,100,015 and 1,097,300,028, with hashes for signatures. A storage node was not ready, and a bundle had no answer, after 20 s.

**Cause.** A crowded sequencer wishes for a beat as long as its slots take to be final, less two round trips. Between zones some milliseconds apart that can be negative. The wish is sent without a sign, so it arrived as the longest.

**Fix.** A slot that took less counts as zero. No other time in a message of consensus can be negative. It costs nothing.

**Test.** `TestCrowdedMachinesThatKeepUpDoNotStretchSlotsForBeingSomeWayApart`. The second seed passes with this alone. The first has the same network and pace, and was not run again at its commit.
