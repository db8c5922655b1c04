# An abandoned era in the archive spoils a later restore

**Found by** a test of restores, on real processes.

**How it showed.** A second site was recovered while the first was only cut off, and the operator kept the first. A later restore of a new backup
entered the abandoned era. Its plan kept slot 92 of 495, and none of 200 payments that the backup had.

**Cause.** `restore` wrote the archive's latest registry into the node's folder, where it counts as the operator's consent to lose slots.

**Fix.** `chooseEra` makes the check of a running node, `Network.Overran`. It reads a sequencer's journal and the last archived segment of each era, and
a storage node's index. If an earlier era went on, the restore refuses until `--era` names one. The segments of eras that the chosen one does not
know are left out, and a registry in the archive that cannot be read is now an error.

**Options that lost.** Staying in the backup's era by default drops as much if the operator had kept the other one. The times at which files were
archived change when an archive is copied.

**What it cannot see.** With a backup from before the logs parted, only a sequencer's archive can show the overrun, and only once it has a later
segment. [Running nodes now leave a note](old-backup-enters-an-abandoned-era.md) for that case.

**Cost.** One more segment is read for each era after the backup's.

**Test.** `TestARestoreEntersNoEraThatItsLogHasOverrunUnlessThatIsNamed` in `internal/tools/backup`, and `TestNoLockedRegistryInAnArchiveIsPassedOver` in `internal/process/layout`.
