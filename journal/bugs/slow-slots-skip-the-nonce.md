# With slow slots a restarted sequencer signed without its nonce

**Found by** a test of old disks.

**How it showed.** With slots of 1 s, two to four starts in ten fell back on the disk although a quorum was signing.

**Cause.** 500 ms without a finalization counted as a stall, whatever the length of a slot.

**Fix.** A stall is also at least twice the longest that a slot may be stretched to. The defaults are as they were.

**Cost.** With slots of 1 s, a node that is needed for the quorum waits 6 s.

**Test.** `TestWithSlowSlotsARestartedSequencerStillWaitsForItsNonce`.
