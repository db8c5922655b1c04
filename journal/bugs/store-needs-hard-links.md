# A store could not be shared on a file system without hard links

**Found by** reading Pebble's source.

**How it showed.** `checkpoint.Link` failed. It was shown in a test, and not on such a disk.

**Cause.** Linux answers with EPERM there, after which `LinkOrCopy` does not copy.

**Fix.** The file is copied after that error too.

**Cost.** The room of a copy, on such disks only.

**Test.** `TestAStoreIsCopiedWhereItCannotBeLinked`.
