# Executors whose disks hung looked healthy

**Found by** a test of the operator's tools, which froze the file system under two of a chain's three executors.

**How it showed.** Calls timed out, while `/readyz` said 200 and `status` said healthy.

**Cause.** The fix for [a power cut](power-cut-changes-an-outcome.md) made outcomes wait for a synced note, and nothing watched that
wait. Only a checkpoint was watched, and one begins only once its slots are final, which needs the note. Fitness ignored the disk on purpose.

**Fix.** The note is timed as a sequencer's and a storage node's writes are, from its first try. After 5 s the executor is neither ready nor fit,
until the note is on the disk. That covers a note that finds no room too.

**Left.** An idle chain writes no note, so its executors show a hung disk only 5 s after its next call.

**Test.** `TestAnExecutorWhoseAnswersWaitForItsDiskIsNeitherReadyNorFit` stages a disk with no room. A simulated hang also holds up the checks of
sections, which made the executor unready without the fix.
