# A restore dropped archived payments, since earlier ones had stayed behind

**Found by** a test of restores.

**How it showed.** With `keep = "0"` and segments of 64 KiB, three of four archives lacked segment 11, and had 12 to 19. That lasted while the network was idle.
In such a case a plan ended before the missing batches, and dropped 112 payments that were archived. It said so, and named the `--lose-after` that keeps them.

**Cause.** A segment that is half padding is rewritten at the next flush, up to 5 s later. Its batches went to the open segment, which is archived only once it is full. The segments between went at once.

**Fix.** With an archive, padding is freed only if the batches fit in the very next segment. At the default size, any load that is light enough to leave such padding meets that.

**What lost.** Holding back the later segments loses the same payments. Sealing the segment after each rewrite only shortens the time of the hole. Never freeing padding would have an archive keep 4 KiB for each small batch.

**What remains.** Damage and batches that were never ordered still cause a rewrite wherever the log ends, or a faulty gateway could fill the archives for good. A burst in the moment between the decision and the copy can also
push copies past the next segment. They are then on the disk alone until their segment is archived, like the newest batches.

**Cost.** An archive keeps the padding of segments that fill within seconds.

**Test.** `TestFreeingPaddingLeavesNoHoleInTheArchive` in `internal/storage`.
`TestFreeingBatchesThatWereNeverOrderedLeavesNoHoleInTheArchive` is expected to fail.
