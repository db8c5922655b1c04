# A disk that was full to the last byte could move nothing to its archive

**Found by** a test of storage.

**How it showed.** Each segment was uploaded and verified, and then stayed, since its entry found no room.

**Cause.** The catalog needed a new block for its first entry, and for every 256th.

**Fix.** Both copies keep 8 KiB allocated past their ends.

**What lost.** Making the files longer would change what their lengths mean to folders that exist.

**Cost.** None. A file system that copies on write needs room for any write, so there it does not help.

**Test.** `TestTheCatalogKeepsRoomForItsNextEntries`.
