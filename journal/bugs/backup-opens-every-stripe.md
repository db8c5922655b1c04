# A backup held every stripe open

**Found by** a test of backups, on a storage node without an archive.

**How it showed.** `backup` failed with "too many open files". Such a node gains a file with each pack, some 8,000 a day under a light load.

**Cause.** A snapshot holds all files open, so that it can read those that the node deletes meanwhile. That was one file for each 64 MiB before there were packs.

**Fix.** Stripes are copied one by one, after the snapshot. One never changes, it is on the disk before the index counts on it, and it leaves only for the archive.
That also keeps them out of the snapshot's repeated looks at the folder, which would have stopped agreeing at some size.

**Test.** `TestABackupCopiesMoreStripesThanItMayHaveFilesOpen`.

**Cost.** None.
