# A restore dropped archived payments, since earlier ones had stayed behind

**Found by** a test of restores.

**How it showed.** With `keep = "0"` and segments of 64 KiB, three of four archives lacked segment 11, and had 12 to 19. That lasted while the network was idle.
In such a case a plan ended before the missing batches, and dropped 112 payments that were archived. It said so, and named the `--lose-after` that keeps them.

**Cause.** A segment that is half padding is rewritten at the next flush, up to 5 s later. Its batches went to the open segment, which is archived only once it is full. The segments between went at once.

**First fix.** Padding was freed only if the batches fitted in the very next segment. Damage and batches that were never ordered still caused a rewrite wherever the log ended, and repaired batches went there too.
They lost their turn by up to `keep`, which is 16 GiB by default. An earlier study saw a rewritten batch behind a later one in 673 of 4,000 looks.

**Fix.** The index keeps each segment's oldest slot, and segments leave in that order (`internal/storage/turns.go`). The open segment is sealed when its turn comes, and later ones wait until it has gone, unless the disk is tight or
a move has failed. The index also keeps the latest such slot that has left. A segment with an older batch goes at once, so what an archive has lost returns there on an idle network too. The exception for padding is gone.

**What lost.**

- Holding back the later segments, by itself, loses the same payments. Sealing after each rewrite, by itself, makes a small file each time. Never freeing padding has an archive keep 4 KiB for each small batch.
- That study's prototype kept in memory which segment each copy came from. That ends at a restart, and a repaired batch comes from no segment.
- Comparing a segment's oldest slot with the newest that has left was dropped on paper. Neighbouring segments overlap, so with `keep = "0"` each seal would cause the next.
- The first version left a sealed segment to the next flush, and held the others back for 5 s. An existing test noticed. A seal now brings that flush forward.

**What remains.** Segments that an index of version 4 entered have no slot, and go first, by their numbers. The open segment is not sealed while older batches are still owed, since a long rebuild would make a small file every few seconds.

**Test.** `TestAnOldBatchAtTheLogsEndIsArchivedBeforeLaterOnes`, `TestWhatTheArchiveHasLostGoesBackThereThoughTheNetworkIsIdle`, `TestAnIndexOfVersion4OpensAndIsArchivedByNumber` and the two that end in `LeavesNoHoleInTheArchive`, in `internal/storage`.
