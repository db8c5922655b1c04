# A passing lack of descriptors failed a log for good

**Found by** a test of deployments.

**How it showed.** A sequencer that could not open its journal's next segment ended with "check the disk".

**Cause.** Every error but a full disk failed the log, although nothing had been written.

**Fix.** A lack of descriptors or memory is waited out like a full disk, also where pages are written or read.
`Writer.Stalled` says when a write has taken 5 s, and a disk with under 32 inodes counts as full.

**What lost.** Calling it a full disk would give clients a false cause.

**Cost.** None.

**Test.** `TestWriterWaitsOutALackOfDescriptorsAndSaysThatItStalls`, `TestWriterSaysThatItsDiskHangs`,
`TestALackOfDescriptorsStopsNoReaderOfPages`, `TestADiskWithoutInodesIsFull`, `TestADropNeedsNoDescriptor`.
