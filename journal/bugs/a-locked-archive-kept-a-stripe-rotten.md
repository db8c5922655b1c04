# A locked archive kept a stripe rotten

**Found by** reading the code of packs. An archive that keeps no versions of a locked object refuses to replace it, and a stripe has one name. The node stayed unready, and the pack lacked one fault of its margin.

**Fix.** If a damaged file cannot be replaced, the new stripe goes to the node's disk, where it hides the archive's. That needs no second name, and so no new format. The node tries once a day to move it,
and a move that fails no longer holds up the others. It does so only while a fifth of the disk is free, or an archive that spoils everything would stop new batches.

**Test.** `TestAStripeThatALockedArchiveCannotReplaceIsMendedOnTheDisk`.

**Cost.** Any stripe whose move has failed stays on the disk for up to a day, where it was tried again each minute.
