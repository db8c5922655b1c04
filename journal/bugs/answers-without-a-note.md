# An executor on a full disk answered without its note

**Found by** a review of the fix for [a power cut](power-cut-changes-an-outcome.md).

**How it showed.** In simulated time, three executors whose writes found no room told an outcome. They came back with code that was
changed under its version, and signed another root for that slot.

**Cause.** On a file system that copies on write, even replacing the note needs room. The executor then went on without it, so that
a full disk would not stop its chain.

**Fix.** The note is 41 bytes, so it fits into a file's name. When its write finds no room, the file is renamed to `answered.` and the
note in hex, and the folder is synced. That takes no room for data. A start takes the newest of the name and the two blocks.
If the rename or its sync fails for want of room or descriptors, nothing is told, and the note is tried again each second.

| rejected | why |
|---|---|
| keep a file to delete when the disk is full | each write takes fresh blocks, so whatever filled the disk takes the freed ones. A snapshot frees none |
| only wait for room | a full disk under two executors would stop a chain that can go on from memory |

**Cost.** On a full disk a note is a rename and a folder's sync. An executor whose file system has no room even for that stops answering
until it has, and a start may fail.

**Tests.** `TestChangedCodeCannotTakeBackAnOutcomeThatFoundNoRoomForItsNote` and `TestAnExecutorThatCannotEvenRenameItsNoteAnswersOnceItCan`.
