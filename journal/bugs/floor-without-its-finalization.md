# A sequencer's journal has a floor that nothing proves

**Found by** a test of sequencers, as a lead.

**How it showed.** In simulated time, a record had the floor 50 while the journal proved view 34. A node that restarts there waits for view 50 while a peer is down. If the same power cut has
taken that finalization from the others, and they need its vote, the log stands. The journal was shown, and the stall is reasoned.

**Cause.** Fetched slots raise the floor at once, but are journaled later, in several records.

**Fix.** While such slots are unwritten, each record has the finalization of the last.

**An option that lost.** Writing a lower floor would let the node sign again in views that it knows to be final.

**Cost.** One decision in each record while a node catches up.

**Test.** `TestNoFloorIsJournaledBeforeItsFinalization` in `internal/sequencer`.
