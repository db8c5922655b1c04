# A leap dropped the only copy of a confirmed call

**Found by** a test of lost slots and restores, on running processes.

**How it showed.** A sequencer and a chain's executors lost power just after a confirmed payment, and the other sequencers later lost their archives. The sequencer leapt as it started,
the payment's slot was gone, and the chain stayed down, in 4 runs of 4.

**Cause.** A leap discards the last partial page. 1c723047 had a sequencer leap just when no peer supplied that page.

**Fix.** That part of [the change](down-during-lost-slots.md) is undone: a sequencer that was only down leaps only after a peer has supplied its next slot.

**Cost.** It stays behind while no peer does, unless that slot is given up. It then [keeps the page](down-during-lost-slots.md).

**Test.** `TestASequencerKeepsTheOnlyCopyOfItsLastPage` in `internal/sequencer`.
