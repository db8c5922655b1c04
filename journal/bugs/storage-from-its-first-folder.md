# A storage node set up again from its first folder was ready with an empty disk

**Found by** a test of old and empty disks, with the oldest slots in slow archives.

**How it showed.** The node was ready at slot 0, and `status` said healthy. After the third such node, payments were lost.

**Cause.** The file `new-disk` made a node believe that the network was new too, so it never asked for the newest slot.

**Fix.** Such a node asks like any other, and is ready only once it has everything up to there. The file only lets it sign early, and only
until it sees a slot past `batch_life_slots` or a loss. Before it has seen any slot it takes only batches that expire that early.

**What lost.** Ignoring the file: every new network would report reduced redundancy for 1,000 slots, as an emptied node does.

**Cost.** A new network's storage is ready a moment after its first slot, and not before it.

**Test.** `TestANodeOnItsFirstDiskIsNotReadyInAnOldNetwork` in `internal/storage`.
