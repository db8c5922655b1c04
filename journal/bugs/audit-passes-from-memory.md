# An audit passed batches that were on no disk

**Found by** a test of storage, which emptied every archive between two audits.

**Cause.** A node kept the last 16 MiB that it had read from its archive, for a reader that asks again after a slow answer, with no limit on their age.

**Fix.** They are kept for 2 s.

**What lost.** Keeping nothing: a reader that is more impatient than the archive is slow would never get an answer.

**Cost.** Readers that come more than 2 s apart each cause a read of the archive.

**Test.** `TestAShardThatTheArchiveHasLostIsNotServedFromMemoryForLong` in `internal/storage`.
