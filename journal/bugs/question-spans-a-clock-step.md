# Slots were dated back after all clocks had been set right

**Found by** the simulator: seed 214,200,266 of the fast build.

**How it showed.** All sequencers booted two minutes ahead, and were set right at once. The first four slots were dated two minutes back, and clients refused true answers.

**Cause.** A leader had asked for its peers' clocks before the step, and they answered after it that they were two minutes behind. It took that for their distance from its corrected clock.

**Fix.** A sequencer that follows a jump of its clock drops the answers to its last question, and what it had made of earlier ones.

**Cost.** None.

**Test.** `TestAQuestionAboutClocksThatSpansTheirStepDatesNoSlotBack`. The seed passes too.
