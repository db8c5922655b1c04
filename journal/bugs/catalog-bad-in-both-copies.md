# A block that was bad in both copies of the catalog stopped the archiving for good

**Found by** the fix for [a passing read error](passing-read-error-erases-the-catalog.md), whose cost it was.

**How it showed.** Segments stayed on the disk, the archive was never vouched for again, and a restart failed, until an operator deleted both copies.

**Cause.** Nothing may be written over a block that cannot be read, and there was no other place for its entries.

**Fix.** After 20 s of refusals the block gets a stand-in, a file of its own that is replaced whole. New entries go there, and so do those that a search of
the archive finds. The owner is told to check the segments that it lacked, as after a lost catalog. The copies are left alone, and are merged with the stand-in if
they can be read again. So a long fault that passes loses no entry, even with a key that may not list. A start goes on without the block.

**The same mistake.** One bad copy stopped all moves too if it refused writes, as a bad sector does to a write of less than a block. The stand-in takes its place.

**What lost.** Writing the block anew in both copies: if the fault passes, that has destroyed entries which a list cannot give back. A stand-in at the first
refusal: a passing fault at a start would have the whole archive fetched from peers.

**Cost.** A new kind of file. A storage node fetches the batches of up to 256 segments again. A start cannot see that a file which was copied into its folder
has the number of an archived segment of that block. It still fails if the stand-in cannot be read either, and names that file.

**Tests.** `TestSegmentsMoveOnPastABlockThatIsBadInBothCatalogs` and the three after it in `internal/core/disklog`, and
`TestANodeStartsAndArchivesPastABlockThatIsBadInBothCatalogs` in `internal/storage`.
