# One unreadable segment made a storage node forget its archive

**Found by** a test of storage, which made reads of the oldest segment on the disk fail with EIO, on three nodes of four.

**How it showed.** Each node called every archived batch lost, one segment a second. With three nodes nobody could rebuild them,
also after the fault had ended, though the bytes were in the archives.

**Cause.** Two mistakes. A failed replay was put down to the segment where it had begun, and not to the one that failed. And damage
deleted the batch's location, after which compaction deleted the file. So "could not read" ended in forgetting and deleting, and the
right segment would have been lost in the same way if its peers had the same passing fault.

**Fix.** The log names the stretch that failed. A debt keeps its location until a new record is durable. A damaged segment, or one that
the index knows nothing of, is deleted only while the node owes nothing and no batch from before its start can still be ordered. A repair
that the other nodes cannot serve tries the node's own copy every 2 s. If it has no location, the node searches its log and archive for
records that the index lacks. That search also mends folders which the bug has harmed, and a new index that was made over an empty mount point.

**What lost.** Making a new index of every folder that has lost debts: it stops signing for as long as reading the archive takes, and helps only once.
Paying a debt in place when its old location reads again: that trusts a sector which has just failed.

**Cost.** A damaged segment takes its room for longer. An archive that was wrong for a while has its batches written a second time.

**Tests.** `TestAnUnreadableFileCostsOnlyItsOwnBatches`, `TestShardsThatNoNodeCouldReadForAWhileAreNotLost`,
`TestRecordsThatAnIndexHasForgottenAreFoundAgain` and `TestNewIndexesOverArchivesThatLookEmptyLoseNothing` in `internal/storage`.
`TestFaultsThatPassLoseNothing` mixes such faults at random on up to all nodes. It keeps 4 seeds, of 24 that were run.
