# After lost slots, no storage node got ready once all had new indexes

**Found by** a check of what storage assumes.

**How it showed.** `lost_slots` covered a slot that had ordered a pack, and that no pack had. Once every node made a new index, none of four was ready in five minutes. A restore makes a new index wherever the archive has later shards, so that
could befall such a network at any later time.

**Cause.** A new index learns of the packs by walking back from block to block, or from its peers' indexes. The lost block was the only other place that named that pack, and the slot of the one before.

**Fix.** A start with `lost_slots` writes those few entries from the index to the file `packs-of-lost-slots`, which a backup takes along. The walk goes on from there. A node without the file takes its peers' word, as before.

| option that lost | why |
|---|---|
| Finding the packs on the node's own shelf | It also has stripes of packs that were never ordered, or of a lost log. A node that picked one would report a margin that the ordered pack lacks |
| Taking the pack that enough members have on their shelves | That is sound, and would close the rest. It needs a new message, and was not built |
| Treating all earlier slots as unpacked | The whole history would become shards again |

**Left.** Indexes that are all lost before the first start with the setting, and restores without a later backup. `TestIndexesThatAreLostTogetherWithSlotsAreMadeAgain` is expected to fail.

**Cost.** One small file, only on networks with lost slots.

**Test.** `TestNewIndexesFindThePacksThatLostSlotsHaveOrdered`.
