# Cancelled reads grew a gateway while no slot came

**Found by** a test of the clients.

**How it showed.** With the sequencers paused, a client cancelled 300,000 reads of a coming slot. The gateway kept them all.

**Cause.** Only a new slot dropped ended reads from the list of those that wait for one.

**Fix.** A new read drops them too, once they are over half of the list.

**Cost.** None.

**Tests.** `TestCancelledReadsOfAComingSlotAreNotKeptUntilASlotComes`.
