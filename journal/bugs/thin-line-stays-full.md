# A restarted sequencer on a thin line stayed behind

**Found by** a test of ordering in simulated time.

**How it showed.** With a tenth of its line to spare, a restarted sequencer was still 110 to 290 slots behind after 10 s, in three seeds of three.

**Cause.** Its peers sent it the present as soon as it was within 256 views. Votes alone take most of that line, so the history and the answers beside them made a queue that never drained.

**Fix.** A member is left out of the present until it is within 48 views, plus those of eight round trips. From 256 views on it is left out as before. With 96 views, two seeds of three stayed behind.

**Left.** Six seeds of eight are in step within 5 s. The other two stay 10 to 70 slots behind, since the node still asks for what is on its way. Nothing changes for a far sequencer.

**Cost.** A near sequencer that stalls for 48 views now catches up by history before it is sent proposals again.

**Tests.** `TestASequencerGetsBackInStepOnALineWithLittleToSpare` was expected to fail, and passes with its seed and limit. A second test shows what is left.
