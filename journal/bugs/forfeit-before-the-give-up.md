# A forfeit before the give-up does not mend its chain

**Found by** a test of the operator's tools, on real processes.

**How it showed.** The command said that the chain forfeits its slots. After the give-up, its executors still waited for a lost batch. A second forfeit mended it.

**Cause.** A checkpoint empties only the batches that were given up before it, since a later give-up must not change results that the chain has told meanwhile.

**Fix.** `chain checkpoint --forfeit` looks for lost batches that the chain has run, and refuses until those are given up. A stopped executor counts as having run them: at first its silence failed the search, and the forfeit passed without a word. It cannot tell if storage is out of its reach, or has yet to find the loss.

**What lost.** Letting a forfeit cover later give-ups: a replica that had run such a batch would then differ from one that replays.

**Cost.** One search of storage for each forfeit.

**Test.** The recovery case `forfeit-after-a-lost-vote`, and `TestAForfeitFindsLostBatchesWhileTheExecutorsAreStopped`.
