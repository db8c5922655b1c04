# An old disk wrote a shorter segment over its archived one

**Found by** a test of the operator's tools.

**How it showed.** A snapshot of a running node has the start of the open segment, under that segment's name. A node
started on it sealed the file there and uploaded it over the whole one. Trying backups on three of four nodes in turn
lost batches for good.

**Cause.** `Log.move` took one name to mean one content.

**Fix.** Only the run that created a segment may be the first to use its plain name. Any other run adds four bytes of
the file's SHA-256 to the name, unless the archive has the same bytes under the plain one. The digest fits in the
catalog's entry, since the upper half of its size was always zero. What a shortened file still has can be read.

**What lost.** The size in the name is not enough: a copy with rot, or one taken while blocks were being written, has
the same size and other bytes. Reading the name first and trusting "not found" races with a late upload, and a bucket
may answer 403. `If-None-Match` is not known to every server.

**Cost.** One more request for each move, and one more read of a segment that is older than the run. Bytes that were
overwritten are gone; the patrol finds such files by their length, and peers supply the records.

**Test.** `TestAnOldDiskReplacesNothingInTheArchive`, `TestTheRecordsOfAShortenedFileAreRead`.
