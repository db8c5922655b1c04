# A cursor from slots that were given up never worked again

**Found by** a test of observers and indexers. After `lost_slots`, `watch --from-slot CURSOR` ended as `slot_too_old` and advised the same cursor, though the plain number gave the outcomes.
An EVM server that had stopped in those slots exited at its start, and the SQL indexer waited for ever.

**Cause.** Gateways and observers hold a cursor to the header of the block that it names, and passed on the refusal of that header. The part of a gateway that serves observers
also ignored `SlotLost`, so an observer saw only an outage.

**Fix.** A block that a quorum of sequencers calls given up goes unchecked. The checks of eras and takebacks need no header, and stay. The relay counts sequencers' words as
the queries do. An observer takes a gateway's word for it only if no other gives the header.

**Rejected.** Passing a cursor whenever its header cannot be had: an outage would then hide a second log.

**Cost.** Such a cursor cannot show that the network was started on old disks. Nothing is left to compare it with.

**Not covered.** Sequencers send `SlotLost` only from version 5 of the rules. Before that, such a cursor waits as in an outage.

**Tests.** `TestOnlyABlockThatIsGivenUpGoesUnchecked`, `TestASlotIsCalledLostOnAQuorumsWord` and `TestAnObserverTakesACursorFromSlotsThatAreGivenUp`.
