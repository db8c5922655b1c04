# A clean stop often saved no state

**Found by** a test of executors, on real processes: 12 of 40 stops under load (the report's figure).

**How it showed.** After SIGTERM, the newest checkpoint lacked slots whose outcomes were told. The manual relies on that checkpoint for a chain that cannot be replayed.

**Cause.** The host stopped at once, and `saveLast` silently did nothing while a slot, a root, a note or another save was on its way.

**Fix.** A clean stop now has a first step, `node.Settle`. An executor runs no further slot, and takes an ordinary checkpoint. It ends with an error if the disk refuses.
Each seat of a shared executor does so by itself.

**A wrong guess.** The first fix believed a refusal from before the stop, and exited with 0. A test of full disks made room just before SIGTERM, and lost the save in 4 of 4 stops.

**Options that lost.** Finishing the stages inside `Close` needs a second, blocking copy of each. Only draining them, and saving in `Close`, lets one query or chain that hangs cost all others their save.

**Cost.** A stop waits for the slot that runs, for at most the 15 s that it already gave to work that hangs.

**Test.** `TestACleanStopAtAnyMomentSavesAllThatWasTold` and `TestACleanStopTriesAFullDiskOnceMore`.
