# A full disk ended an executor on a file system that copies on write

**Found by** a test of what the code assumes of its platform.

**How it showed.** On btrfs, and on XFS after a copy of its folder, an executor ended within seconds of its disk filling
up, and again at each start.

**Cause.** The witness is a mapped page, and writing over it was taken to need no room. A store without a checkpoint was
also deleted and made again at a start.

**Fix.** A slate that faults is written with a system call, which names the cause. On a full disk the executor goes on
without its witness, and renames the file to `answered.lapsed` until a write succeeds, so that a start can tell that it
is behind. Nothing is signed ahead meanwhile, since those notes cannot be written either. An empty store keeps its
folder.

**What lost.** Waiting for room would stop a chain that the manual says goes on from memory. Turning copying off for the
file does not cover a snapshot or XFS.

**Cost.** While the witness had lapsed, a crash left the executor as a power cut did. [A later fix](answers-without-a-note.md) keeps it.

**Test.** `TestAnExecutorGoesOnWhileItsWitnessFindsNoRoom`.
