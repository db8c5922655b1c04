# A shared finalization skipped the check of its epoch

**Symptom.** After a recovery that lost slots, one lying sequencer could stop a follower that had yet to read the last kept slot. The node blamed a second log, and asked for an empty folder.

**How it was found.** By reading the code of trains, before any release had it.

**Cause.** A train's slots share one finalization, so a follower remembers the last that held. It took any header that led there, without asking whether those signers may speak of that slot.
The liar sent a kept slot with a lost descendant and its true MACs, and then the descendant. By the same path a retired committee could have made up slots past its hand-over.

**Fix.** `SequencersOf` must accept each header, also on the short path. The test is `TestAKeptBlockDoesNotBringInALostDescendant`.
