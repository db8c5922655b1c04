# An audit read no stripe, and nothing else found rot

**Found by** a test of storage. Three stripes stayed rotten after two sound audits. A reading of the manual found that 0.6.0 had also dropped the promise of 0.5.0 that a node finds rot within 90 days.

**Cause.** A node went to a pack only for a section of which it had no shard, and by default it keeps 16 GiB of those. The project's own case set `keep = "0"`. Apart from that a node only sampled, 512 chunks a day.

**Fix.** `packing/scrub.go` reads stripes whole. An audit's `AskShards` now says what it is, and the node then reads its stripe of that pack. `disklog`'s round, with its durable cursor, now also goes through the stripes in 84 days.
`status` and the alert `ArchiveUnread` cover both. A reader no longer has each node that it asks read its own chunk of the row.

**Tests.** `TestAnAuditReadsEveryStripeThoughTheShardsAreKept` and `TestANodeFindsALoneRottenByteWithinNinetyDays`.

**An option that lost.** To read each audited section from its pack as well. That has every node read all of the pack and not a seventh, misses headers and trees, and skips whatever a busy node sheds.

**Cost,** by arithmetic. A node reads its stripes 4.3 times a year, in requests of 4 MiB. With a year of the peak, which is 4 million stripes of 57 MB, that is 31 MB and 9 requests a second.
A cold class that charges 30 dollars to read a TB costs 11 more for each TB and month. Anybody who may audit can keep a node reading four stripes at a time.
An audit through a gateway of 0.6.0 has only the data stripes read. A node that restarts between finding rot and mending it may forget it until the next round.
