# A shared executor's first chain kept all its memory

**Found by** a test of executors, on real processes.

**How it showed.** A chain whose share was 102 MiB kept 333 MiB (the report's figures).

**Cause.** A seat's share was fixed when it started.

**Fix.** A state reads its share as it changes. One that no longer fits gets a checkpoint, which moves it to the disk even if the chain is quiet.

**Cost.** A state does not get more than its first share back until it starts again.

**Test.** `TestAQuietStateMovesToTheDiskWhenItsShareFalls`.
