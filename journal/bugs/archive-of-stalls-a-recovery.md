# Sequencers that are restored from their archives alone stall the new era

**Found by** a test of the fixes to restores, on real processes.

**How it showed.** After `restore --archive-of` and `recover --replace` for two of four sequencers, nothing was ordered until a second recovery.

**Cause.** Such a disk had no journal, and so was in no era. It skipped the arrival, which is what drops the mark of a restore.

**Fix.** The restore gives it an empty journal in the era of the restore. Dropping the mark at the start lost: the arrival also cuts the pages that the era gives up.

**Cost.** None.

**Test.** `TestSequencersThatHaveOnlyTheirArchivesVoteInTheEraThatSeatsThem` in `internal/sequencer`.
