# A storage node was ready for some seconds with a segment that it could not read

**Found by** a rerun of the test of storage that makes the newest segment fail with EIO. It looked at the node while that was rebuilding.

**How it showed.** The node was ready after its start, and 3 s later was not, when its scrub came to the file.

**Cause.** A start reads only the records that are not settled. It saw that the file's end was damaged, and took the rest of the file to be sound.

**Fix.** A start that finds damage also reads the settled records of the file where it began.

**What lost.** Reading the whole log before being ready: a start would grow with history. Damage in older files is still left to reads and the scrub.

**Cost.** One more segment is read, only in a start that meets damage.

**Test.** `TestANodeThatCannotReadItsNewestSegmentIsNotReadyUntilItHasRebuilt` in `internal/storage`.
