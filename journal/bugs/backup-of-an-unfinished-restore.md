# The backup of an unfinished restore is restored as complete

**Found by** a test of restores, as a lead.

**How it showed.** A restore was cut short, and a backup was taken of that folder. Restoring it succeeded, and the node started on part of its files.

**Cause.** The backup had the mark `restoring`, which the next restore took for its own and removed.

**Fix.** `restore` refuses a backup with that mark. `backup` already calls it not whole.

**An option that lost.** Refusing to take it would keep a machine's other nodes from being backed up, and miss the backups that exist.

**Cost.** None.

**Test.** `TestABackupOfAnUnfinishedRestoreIsNotRestored` in `internal/tools/backup`.
