# A checkpoint of a state at slot 0 fails without a way on

**Found by** a test of the fixes to restores, on real processes.

**How it showed.** `chain checkpoint` wrote a file, and then failed with "a checkpoint has a file, unless it is the genesis".

**Cause.** An executor saves its genesis state too, and the command took that for any other.

**Fix.** It counts as no state, for which the command names `--from-genesis`. Taking that flag as given would run the whole chain anew unasked.

**Cost.** None.

**Test.** `TestASavedGenesisIsNoStateToNominate` in `internal/executor`.
