# A store panicked if only a sync found the disk full

**Found by** a review of what we assume of libraries.

**How it showed.** With a mock of a file system that reports a full disk late, as NFS does: "panic: MANIFEST sync failed".

**Cause.** Pebble's files waited for room only in a write.

**Fix.** Folders, and all files but tables, wait in a sync too. A file's unsynced bytes are written again first, since a second sync alone may succeed without them. Pebble makes a table again by itself.

**Cost.** A copy of the manifest's unsynced bytes.

**Test.** `TestADiskThatIsFullOnlyAtASyncLosesNothing`.
