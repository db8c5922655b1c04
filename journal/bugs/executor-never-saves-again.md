# After one failed sync an executor never saved again

**Found by** tests of deployments and of the platform.

**How it showed.** It looked healthy, and at 256 MiB of unsaved work it stood still. Two such executors stopped their
chain.

**Cause.** Every error of a checkpoint was taken for a full disk and tried again, with a log that had failed for good.

**Fix.** Only a lack of room, descriptors or memory is waited out. Any other error stops the node, as does a failed log
in a backfill or a merge. The executor is not ready once a checkpoint has waited for a minute.

**What lost.** Opening the log again in place would repeat what a start does, for a disk that nobody should trust.

**Cost.** A passing EIO costs a restart.

**Test.** `TestAFailedSyncStopsAnExecutor`, `TestAnExecutorSavesAgainAfterALackOfDescriptors`.
