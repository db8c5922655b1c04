# One failed read of an own checkpoint stopped a chain

**Found by** a test of faults on an executor's disk.

**How it showed.** After a give-up, three executors with empty stores each got one I/O error from their file `own-…`. They began from the genesis, and waited for the lost batch until they were restarted.

**Cause.** Only a start looked at those files, and it takes an I/O error for damage.

**Fix.** While a chain waits for a batch or slot that was given up, its own checkpoints are one more source of snapshots. That also takes a file which an operator puts back meanwhile.

**Option that lost.** Stopping at the error has the restart try again. But a sector that stays bad would then keep the executor down for good, though its peers have the state.

**Tests.** `TestAnOwnCheckpointThatWasUnreadableOnceIsTriedAgain` and `TestAnOwnCheckpointThatStaysUnreadableKeepsNoExecutorFromASnapshot`.
