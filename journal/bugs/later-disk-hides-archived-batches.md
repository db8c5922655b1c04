# A later disk's files hid the seat's earlier ones from a restore

**Found by** a test of storage, on running processes.

**How it showed.** After one start without their archives, three nodes were restored from them. 96 of 200 archived payments stayed unreadable.

**Cause.** Such a node numbers its segments from 1 again, and a restore took one file for each number.

**Fix.** A restore of a storage node copies each other file to a new number in the archive, reads it back, and takes both. A node that is only emptied takes the newest file of each number, and asks its peers for the rest. What they cannot supply, it looks for in the other files.

**Options that lost.** A second number in the catalog needs a new format. Copies on the disk may not fit there. Copying at an emptied node's start would keep it from signing meanwhile.

**Cost.** The archive holds those files twice, and the restore takes the time to copy them (not measured). While a batch is lost, a node reads the other files again, in the end once an hour.

**Tests.** `TestARestoreTakesTheFilesOfEveryDiskOfTheSeat` and `TestAnEmptiedNodeFindsWhatOnlyAnEarlierDiskOfTheSeatHasArchived`.
