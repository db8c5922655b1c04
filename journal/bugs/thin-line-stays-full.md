# A restarted sequencer on a thin line stays behind (still open)

**Found by** a test of ordering in simulated time.

**How it shows.** With a tenth of its line to spare, a restarted sequencer is still 110 to 290 slots behind after 10 s.

**Cause.** Its peers send it the present as soon as it is within 256 views. Votes alone take most of that line, so the history beside them makes a queue that never drains.

**An attempt that was undone.** Commit b2ba6bb5 left a member out of the present until it was within 48 views, plus those of eight round trips. Six seeds of eight then got in step.
But `TestLosingASequencerCostsOneTimeoutAndItsReturnNothing` failed: the loss of the next sequencer stopped the log for up to 0.84 s, where 75 ms are allowed. That is the commoner fault.

**Test.** `TestASequencerGetsBackInStepOnALineWithLittleToSpare` is expected to fail.
