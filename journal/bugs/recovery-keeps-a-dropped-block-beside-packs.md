# A recovery kept a dropped block whose batches no node could find

**Found by** a sweep of the simulator's fast build, in seed 1067400196.

**How it showed.** The sequencers' old disks ended with three blocks that were not final. `recover` kept them without a word. Storage could not supply the batches of two, and never got ready.

**Cause.** A storage node does not say which of a block's batches it lacks once ordered packs have those slots. The survey took each of the twelve for a holder, and so never read the packs.

**Fix.** The survey asks such a node for a section of each batch, as a repair would. Only "not found" counts as a lack, which a node says only while it is sure of all that it holds.
In that seed the plan is now undecided: the end at slot 16 undoes work of four chains, and at slot 19 three chains wait for lost batches. The command signs neither until the admins choose.

**What lost.** Having the node list those batches as unheld. The `recover` of 0.6.0 reads no packs, and would take a block that a pack has for lost.

**Left.** The simulator's admins sign an undecided plan for its last end, and give up no batch afterwards, so that seed still fails. In a build whose admins chose slot 16 it passed.
No end lies between two blocks that are not final, so slot 17 cannot be kept alone.

**Cost.** One more question for each such block.

**Test.** `TestAPlanKeepsNoUnfinishedBlockWhoseBatchTheOrderedPacksLack`.
