# A restart made a storage successor ready before it had rebuilt

**Found by** a test of old and empty disks.

**How it showed.** After a restart the successor signed and was ready, with all of its seat's old batches missing.

**Cause.** That it was rebuilding was only in memory. A start inferred it from lost debts, and batches that the predecessor had not signed are missed ones.
An emptied node that no certificate named never knew that it was rebuilding at all.

**Fix.** Every new index, but that of a founding node, is made with the mark `Rebuilding`. It is flushed before `new-disk` is removed.

**What lost.** A file beside the index: the mark has to change in the same write as the debts that it is about.

**Cost.** The index's checkpoint has version 2. Version 1 is read as it is.

**Test.** `TestARestartDoesNotEndARebuild` in `internal/storage`.
