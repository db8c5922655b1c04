# A restarted sequencer on a thin line stayed behind

**Found by** a test of ordering in simulated time.

**How it showed.** With a tenth of its line to spare, a restarted sequencer is still 110 to 290 slots behind after 10 s.

**Cause.** Its peers send it the present as soon as it is within 256 views. Votes alone take most of that line, so the history beside them makes a queue that never drains.

**An attempt that was undone.** Commit b2ba6bb5 left a member out of the present until it was within 48 views, plus those of eight round trips. Six seeds of eight then got in step.
But `TestLosingASequencerCostsOneTimeoutAndItsReturnNothing` failed: the loss of the next sequencer stopped the log for up to 0.84 s, where 75 ms are allowed. That is the commoner fault.

**Fix.** That attempt went by the distance alone, and so also struck a member that was about to catch up. A member is now left out once it has been too far behind to vote for 1.5 s with the present,
which an ordinary restart never is. After 3 s it gets the present again, since history alone may never bring a far or slow member near enough. Seven of eight seeds are in step within 5 s. The eighth is under 40 slots behind by then, and in step after 11. Before, none was after 12.

**Cost.** A member that needs over 1.5 s to catch up may begin to vote up to 3 s later, if history alone leaves it over 16 views behind.

**Test.** `TestASequencerGetsBackInStepOnALineWithLittleToSpare`, which was expected to fail.
