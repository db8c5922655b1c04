# A plan counted on a damaged checkpoint of release 0.4.0

**Found by** reading, and then a test.

**Cause.** The names of that release's files `own-…` have no hash. An executor told a plan of any file that was not known to be damaged.

**Fix.** A start loads each such file, which checks its root, and then gives it its hash. A plan is told only of files that have their hash.

**Option that lost.** Marking a file that does not load would save later starts the try, but the fault may be the disk's for a moment, or the program's.

**Cost.** The first start loads each of those files once.

**Tests.** `TestARecoveryIsNotToldOfARottenCheckpointWithoutAHash` and `TestAStartGivesACheckpointItsHashOnlyIfItLoads`.
