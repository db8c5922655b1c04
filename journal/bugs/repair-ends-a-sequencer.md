# A stall of the disk during a repair ended a sequencer

**Found by** a test of disks.

**How it showed.** With over 256 pages to repair and a disk that stalled for 15 s: "the disk has stopped keeping up with the log".

**Cause.** Each repaired page was queued for the disk, and the next was fetched at once. Only catching up looked at that queue.

**Fix.** Both wait while 16 pages are unwritten.

**Test.** `TestRepairsWaitForADiskThatStalls`.
