# A passing error deleted a storage node's index

**Found by** a test of deployments, which held two nodes at their limit on open files.

**How it showed.** "The index is damaged", with "too many open files" as the cause. With the archives away, nothing committed afterwards.

**Cause.** Every error of a read or a round counted as damage, also those of deleting a segment. A round could not be tried again, since it changed the
checkpoint in memory before its write.

**Fix.** The index is replaced only for its own errors, and of the system's only for those that mean lost bytes or a missing file. After any other, a read is
answered as busy, a round is repeated, and a start fails with the true cause. An index of a newer release is refused.

**What lost.** Replacing it only for errors that Pebble marks as corruption: by reading, it does not mark all that a damaged manifest or options file gives.

**Cost.** None. A node whose index stays refused is unready, and says why.

**Tests.** `TestAPassingErrorLeavesTheIndexAlone`, `TestANewerIndexIsRefused` and `TestASegmentThatCannotBeDeletedCostsNoIndex` in `internal/storage`.
