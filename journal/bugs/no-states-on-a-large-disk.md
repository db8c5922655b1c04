# An observer kept no state for replays, with 24 GB free

**Found by** a run of CI, on a disk of 252 GB that other programs had filled to 91%.

**How it showed.** `TestAStateOnDiskIsSentWholeAndReplayed` waited three minutes for a kept state. The same commit had passed minutes before, with a few GB more free. The first guess, a race on a busy machine, was wrong.

**Cause.** States went whenever under a tenth of the disk was free, however small they were. Every replay then began at the genesis.

**Fix.** They go only if the free room is also under 1 GiB plus twice the newest state, which is what the observer's next checkpoints can need. The other roles use a share of the disk only to warn, and to archive sooner.

**What lost.** Skipping the test on such a disk: many laptops have one. A fixed number of bytes: it is too little for a large state.

**Cost.** On a nearly full disk, up to six states stay longer.

**Test.** `TestStatesGoOnlyWhenTheObserverNeedsTheirRoom`. The test that failed was also run on a loop device that was 91% full, where it fails without the fix.
