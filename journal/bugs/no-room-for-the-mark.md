# An executor could not start on a full disk after a power cut

**Found by** a test of executors' disks, in simulated time: "no space left on device" at each start.

**Cause.** The file `running-ahead` is never synced, so a power cut can lose it. A start then wrote its 16 bytes, and stopped if it could not.

**Fix.** The file opens without them. Each proposed slot writes the mark before it runs, and is left to the replica if that fails. So the executor runs ahead
again once there is room.

**Cost.** That process writes the mark by system calls, which were measured earlier at 15 µs each.

**Test.** `TestAnExecutorStartsWithNoRoomForItsMarkAndRunsAheadOnceThereIs`.

**A disk without inodes** could not even create the file, and still stopped the start, as a test of restores showed on real processes. The executor now runs
nothing ahead until it can, and tries every 3 s. `signed-ahead` and `answered` are created at their first note, for which outcomes wait
(`TestAnExecutorStartsWithoutRoomForItsSmallFiles`).
