# A torn sector of the catalog made archived data unreadable

**Found by** a test of leads from reading the code.

**How it showed.** With the last sector of `archived.v1` zeroed on all storage nodes, saved payments could not be read
and the nodes stopped signing, though every archive was sound.

**Cause.** Each entry was written in place beside synced ones, and was the only record of a file's name.

**Fix.** The catalog has two copies. A block is written to the copy with fewer sound entries first, and to the other
after that sync. For what both lack, as in folders that were harmed earlier, a reader lists the archive by a thousand
numbers at a time. A number with one file is entered again. With several, the newest is used and never entered. The
owner is told to check all such segments, since an earlier disk's file can have the number.

**What lost.** Listing alone cannot tell two disks' files apart, and a key may lack the right. A log of entries takes 4
KiB each, and makes a start depend on history. Replacing small files by renaming needs room just when the disk is full.
The first version looked for lost entries only at a start; a test of storage that spoils the catalog of a running node
showed that, so the patrol looks too.

**Cost.** A second sync for each segment that leaves the disk. After both copies are lost, a storage node fetches those
batches again from its peers.

**Test.** `TestNoCrashDuringAMoveLosesAnEarlierEntry`, `TestEachCopyOfTheCatalogMendsTheOther`,
`TestALostCatalogIsMadeAgainFromTheArchive`, `TestASearchTakesTheLatestDisksFiles`,
`TestEverySequencersCatalogIsMadeAgainFromItsArchive`.
