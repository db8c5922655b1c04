# An executor passed over its own checkpoint for an error that was not that file's

**Found by** the simulator, in the fast seed 2,000,001,274 at 38607cc9.

**How it showed.** After a give-up, two executors of three started while writes of pages failed for a moment. Each called its own checkpoint damaged, and began at the genesis.
They could not replay the lost batches, and the third alone is no quorum for a snapshot. The chain stood, though nothing was lost.

**Cause.** Loading the checkpoint writes pages, and an EIO from those counted as damage of the file. The search for the newest file also skipped one after any error, such as a lack of descriptors.

**Fix.** The search reads the whole file first. So any error of the system while it is loaded ends the start, and the next start tries again. The search ends the start for an error that says nothing of the content.

**What lost.** Stopping for an EIO in the search too: one bad sector would keep an executor down for good, though its peers have the state. Starting again whenever the chain lacks a lost batch
and the shelf has a later file: a file that reads well but is rotten would do so without end.

**Left.** So an EIO that passes, in the search itself, still has the file skipped until the next start. `TestAnOwnCheckpointThatWasUnreadableOnceIsTriedAgain` is expected to fail.

**Cost.** An executor with an empty store does not start while it may not open a file `own-…`. Its error names the file.

**Test.** `TestAnErrorThatIsNotItsOwnPassesOverNoCheckpoint` in `internal/executor`.
