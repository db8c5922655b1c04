# A passing read error erased the archive's catalog

**Found by** a test of the disk fixes, which made the storage nodes' reads of both catalogs give EIO for 4 s.

**How it showed.** With a bucket's key that may not list, 60 of 60 saved payments could not be fetched, also after a
restart (that test's figures). The fault came with the second copy of the catalog, and was never released.

**Cause.** A read that the disk refused returned zeros, like one past the end. The next move merged those zeros with its
own entry, and wrote the block from its start to both copies.

**Fix.** A refused read returns no entries at all. While neither copy of a block can be read, nothing is written, so the
segment stays on the disk and its move is tried again. A copy that alone cannot be read gets only sound entries, each run
by itself, since the other copy may be the torn one. An entry that may be in an unread copy is not "unlisted": a reader
uses the archive's list if just one file fits, and otherwise gets an error that lets nobody forget the record.

The same mistake was in the start's look at the files. One whose size could not be read passed for another disk's, so it
was given a new number and its owner dropped an index. That start fails instead.

**What lost.** Refusing every write while one copy is unreadable would let one bad sector stop the archiving that the
second copy is there to keep going.

**Cost.** A block that was bad in both copies for good stopped the archiving, until it got [a stand-in](catalog-bad-in-both-copies.md).

**Tests.** `TestNoEntryIsWrittenOverWhileItCannotBeRead`, `TestAFileOfUnknownSizeKeepsItsNumber`.
`TestOneUnreadableCopyOfTheCatalogStopsNothing` guards against the option that lost.
