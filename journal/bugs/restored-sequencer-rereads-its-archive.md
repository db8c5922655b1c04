# A restored sequencer read its archive again every 84 s

**Found by** a test of backups and restores, on real processes with default settings.

**How it showed.** After a restore, a sequencer warned for good that "the archive lacks copies of slots", and read those sound segments whole each time, beyond `scrub`. It took one restart between the backup and the restore. Nothing was lost.

**Cause.** A segment that a later run archives gets a digest in its name, and a restore keeps that name on the disk. The check of the copies left the digest out of the listed name, but not of the disk's.

**Fix.** It leaves it out of both. Dropping it when the file is fetched would not help the disks that were restored already. It costs nothing.

**Test.** `TestARestoredLogKnowsItsCopiesInTheArchive` reads 32,896 bytes without the fix, and none with it.
