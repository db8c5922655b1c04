# A sequencer can serve a lost log's slots from its archive

**Found by** reasoning about restores, and then staged in simulated time only. It is open.

**How it shows.** All sequencers are restored from a backup. One later loses both copies of its catalog and its index, and its archive has the lost log's file for a number
and not the new log's, or has lost the times that tell them apart. If its own search finds a page before its peers send it, it serves the lost log's slots, with valid proofs.
With the archive as the node left it, it takes the newest files, and serves none. That is so after a backup of stopped nodes; a copy of a running node's disk was not tried.

**Cause.** A page that is found again is judged by its number alone (`pageFile.reindex`). Only the chain of hashes from the newest page tells the two logs apart.

| considered (reasoned) | why not |
|---|---|
| taking no file whose number has several | the lost log's may be the only one. And if all sequencers lose their catalogs, a seat's earlier disk would then cost its slots for good |
| checking a page against the one before | the lost log's first page fits that too, and the rest fit each other |
| checking a page against the one after | this is sound, but the search and the scrub go forward, and both would have to be rebuilt to go back from the newest page |

**Tests.** `TestAnArchiveFromBeforeARestoreServesNoLostSlots` is expected to fail. `TestACatalogThatIsMadeAgainAfterARestoreNamesNoLostSlots` passes.
