# A stripe was not synced after a kill

**Found by** reading the code of packs.

**Cause.** A stripe gets its name by a rename, and its folder is synced next. A node that was killed in between, or whose sync had failed, found the file at its next try, read it back and signed for it.
A power cut could then take the name. A move to an archive's folder would even delete the disk's copy.

**Fix.** A file that the node finds, and has not just stored, is synced before it counts. `node.Syncer` does that for an archive that is a folder.

**Test.** `TestNoReceiptIsGivenForAStripeThatAPowerCutWouldTake`. It was not shown with a real power cut.

**Cost.** A sync of each folder above the file, for each stripe that a new disk checks. Buckets need none.
