# After a restore with archives, the plan keeps slots without batches

**Found by** a test of restores, on real processes.

**How it showed.** The sequencers' archives reached further than storage's. The plan said "Run this again in a while" for ever, and once it was
signed, every chain stood.

**Cause.** A restore that finds later segments removes a storage node's index. A new index waited for its leap, and so for a quorum of sequencers
to name the newest slot. Restored sequencers name none.

**Fix.** A node that has had no such answer for 2 s scans its archive, and then reads the overview from its start, or from after the lost slots.
It still signs nothing.

**Options that lost.** If restored sequencers named their last slot, storage would sign and look current on a log that may be old. Adopting pages
would spare the scan, but it asks for single slots, whose answers would pass for the newest. Refusing an unsettled plan would let one broken
node block a recovery, though such a plan only keeps more.

**Cost.** Before such a recovery, each storage node reads its whole archive once.

**Sound slots before lost ones.** Those are a gap, which the node at first read only after the recovery, so the plan stayed unsettled. It now reads its gaps
while it waits. A late slice of such a gap does not count as a sequencer's newest slot.

**Tests.** `TestANodeAccountsForItsArchiveThoughNoSequencerNamesTheNewestSlot` and `TestANodeAccountsForSoundSlotsBeforeLostOnesWithoutARecovery` in `internal/storage`.
