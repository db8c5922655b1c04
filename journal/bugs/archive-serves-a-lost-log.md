# A sequencer served a lost log's slots from its archive

**Found by** reasoning about restores, and shown by a test of the operator's tools. A part is open.

**How it showed.** All sequencers were restored from a backup, so their archives had two files for some numbers. One's archive was then copied, which reset the files'
times, and it lost both copies of its catalog. It was ready, and served the lost log's slots with valid proofs. Executors that rebuilt stopped.

**Cause.** The node took the newest file of a number, and checked a page by its number alone. Only the chain of hashes from the newest page tells the two logs apart.

**Fix.** A sequencer takes no file whose number has files of several disks (`Options.NoGuessing`), and gets those pages from its peers. An executor had the same
mistake (reasoned), and gets that history again. A storage node still takes the newest, since it checks each record by its root.

**Left.** If the archive has only the lost log's file for a number, as a copy from before the restore does, a sequencer without its catalog takes that one.
A backup of a running node, which the manual does not offer, leaves two lengths of one disk's file. A sequencer that had lost its catalog and its index took the longer,
which was the lost log's, and exited because a slot did not fit (2 runs of 2). With its index it was right.

| considered (reasoned) | why not |
|---|---|
| checking a page against the one before | the lost log's first page fits that too, and the rest fit each other |
| checking a page against the one after | this is sound, but the search and the scrub go forward, and both would have to be rebuilt to go back from the newest page |

**Cost.** Such segments are fetched from peers. If every sequencer has lost both copies of its catalog after a restore, those slots wait until the lost log's files are moved out of an archive.

**Tests.** `TestACopiedArchiveServesNoSlotsThatARestoreHasTakenBack`. `TestAnArchiveFromBeforeARestoreServesNoLostSlots` is expected to fail.
