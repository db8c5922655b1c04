# A checkpoint of a lost era split bundles

**Found by** a test of restores, on real processes.

**How it showed.** `chain checkpoint` took the folder of an executor that had been down through a recovery. Bundles then stood on one chain alone.

**Cause.** An export named only a slot, and a new era uses the lost slots' numbers again.

**Fix.** Version 2 of an export names its era. The command refuses a state past what the log keeps of that era, and so do executors, since a change can be sent later than it was made.
A forfeit may name one, since the admins then agree that bundles may stand alone.

**A wrong guess.** Leaving a late change to the executors stopped a healthy chain, as a test of restores showed. `chain sign` and `chain submit` now refuse a file from before such a recovery.

**An option that lost.** Comparing the state's last report with the log's. A state keeps only that report's slot, and heartbeats fall on the same slots in both eras.

**Cost.** A new version of the format. The command takes a file of version 1 to be of the first era, and so may refuse a sound one. Executors load those as before.

**Test.** `TestAStateOfLostSlotsIsKeptAndTakenOnlyByAForfeit` and `TestACheckpointThatWasLostWhileItWentRoundIsRefused`.
