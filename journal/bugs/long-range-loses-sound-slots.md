# A range of lost slots that was too long was believed

**Found by** a test of restores, on running processes.

**How it showed.** Sequencers were emptied in turn, each once all were ready. Slots that all had held were gone.

**Cause.** An emptied sequencer does not ask for slots that are given up, and nothing checked that they were lost.

**Fix.** After a start a sequencer looks for each page of the range in its own log. It is not ready until it has, nor while it holds any, and it logs those. Pages that follow a slot under versions 1 to 3 of the rules are exempt, since a range may have to take them in.

**Options that lost.** Copying such pages all the same needs a proven base for each, and silence from a peer proves nothing. Stopping the node would halt ordering for a slip in a setting.

**Cost.** Each start reads the index of the range, and asks the archive for each of its files (not measured).

**Test.** `TestASequencerThatHoldsSlotsWhichAreGivenUpIsNotReady`.
