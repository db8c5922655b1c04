# A restore mixed the files of two disks

**Found by** tests of storage, and of the operator's tools.

**How it showed.** A seat's archive had files of two disks, both numbered from 1. After the documented restore the node
read one file of each number. Once that was archived, the next start took its twin for the same segment, and the index
pointed into the wrong file.

**Cause.** `openSegments` kept whichever file of a number was listed last.

**Fix.** A file whose number another has, on the disk or in the catalog, is renamed to the end of the log. No checksum
in a segment depends on its number. Before the first rename the owner deletes its index, so a crash at any point leaves
none that is wrong.

**What lost.** Refusing such a folder would shut out nodes that run. A folder in the archive for each disk would not
help the archives that exist.

**Cost.** Renumbered files are archived again under their new names.

**Test.** `TestFilesOfTwoDisksAreAllRead`, `TestAFileDoesNotTakeTheNumberOfAnArchivedOne`.
