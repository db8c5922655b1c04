# A final slot that all sequencers had forgotten could be missed by a read

**Found by** reading, in tests of ordering and of disks. We staged it in simulated time, up to the sequencers' answers to the barrier.

**How it showed.** One sequencer of four saw a slot become final, and could tell a gateway. Its two fellow voters then lost their disks, and a power cut took
the finalization from it before that was synced. Once all four signed again, three named a view before that slot. That is a quorum, so another gateway would
have served a final read without the slot, until the log moved on.

**Cause.** A sequencer's tip must cover each of its votes to finalize. After a stall it knew only those on its disk and in its peers' memory.

**Fix.** A sequencer that joins without its nonce takes the highest notarized view that it has heard of for its tip. Each voter syncs the notarization with its vote
to finalize, and an emptied node hears all its peers. So one disk that is left suffices.

**Wrong guess.** An earlier note said that this takes more faults than the model allows. But empty disks count as down, not as liars, and may only stop progress.

**Cost.** After a stall, final reads may wait for the first new slot.

**Test.** `TestTipsCoverAFinalSlotThatAllSequencersHaveForgotten`.
