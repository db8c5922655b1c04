# `prune` deleted the shards of slots that a recovery had given up

**Found by** reading `prune`, and shown by a test of storage: 54 of 56 batches went with no pack made. I did not run that test on the old code myself.

**How it showed.** `prune --delete` said that packs covered those files. The manual promises that archives keep both eras, so that the admins can go back to the earlier one.

**Cause.** A new era makes the index forget the batches of its lost slots, and a file of which the index knew nothing counted as covered.

**Fix.** Every file of an era that has lost slots stays. Telling its files apart would mean reading them all, with the node stopped.

Skimming, compacting and pruning each had their own copy of the rule on what may go. They now ask `deletion.fateOf`, which also says why.
A second pass over the index just before each segment's deletion lost: it would repeat the same question on the same facts, within the round that live batches wait for.

**Tests.** `TestPruningKeepsTheShardsOfSlotsThatARecoveryHasGivenUp`. `TestEveryReleasesHistoryCanBePacked` prunes again, and checks that the command deletes nothing while the node's peers are down. That guard had lost its only test.

**Cost.** Shards from before such a recovery stay in the archive, also where packs cover them.
