# Going back past a give-up stopped a healthy chain

**Found by** a test of the fixes to restores, on real processes.

**How it showed.** The batches of the slots 1,237 to 1,486 were given up. One chain lost its executors' folders, and the plan named `--lose-after 1323`. That stopped
another chain, which needed a batch of slot 1,237 to come back there. `loss show` then found nothing lost, and `recover` nothing to recover.

**Cause.** Storage deleted a given-up debt for good, though an era can keep the batch's slot and lose the give-up. And [the plan](timer-spoils-a-restore.md) looked only at where
the stuck chain stood.

**Fix.** Storage sets a given-up debt aside under another key, and owes it again on entering an era that keeps the slot without the give-up. If an end would undo a give-up
of earlier batches, the plan first names the slot before all of those, and says what the later end risks.

**Options that lost.** Reading the whole overview again in each era would make every recovery as slow as the history is long. Offering only the earlier end could cost
much confirmed work where every chain has a state to go on from.

**Cost.** An index entry of some 43 bytes for each given-up batch that a node lacks.

**A second fix.** An index has no such entry for what an earlier release wrote off, nor for slots that it has adopted from the archive's pages, which list only what is held. `loss show` missed those.
So the index also notes the slots of each give-up that it knows of, under one new key, and an era that loses one has those slots read again in the background. An index without that note reads all its slots again,
if the era cuts it back. No page is written before the node has read the newest give-up's slot, so a new index adopts none that rests on a lost one.

**Tests.** `TestAnEraThatLosesAGiveUpBringsItsDebtsBack` and `giveups_test.go` in `internal/storage`, and `TestGoingBackPastGiveUpsFirstNamesTheSlotBeforeAllTheirBatches` in `internal/tools/recovery`.
