# An old backup is restored into an abandoned era

**Found by** a review of [the first fix](abandoned-era-spoils-a-restore.md).

**How it showed.** A storage node's backup from before two logs parted entered the era that the operator had abandoned. So did a sequencer's, until the
kept log had filled another segment. And a new drill entered the era that a drill of release 0.4.0 had left in the archive, or refused it as a second log.

**Cause.** The site that began the era left its registry in the archive. The site that went on left nothing that a restore could date.

**Fix.** Sequencers and storage nodes list the archive's eras as they start, and once a minute. One whose log has overrun a later era writes one file,
`eras/reached-ERA-TIME`, which `restore` reads beside the disk. A drill's era is chosen only for a backup that was taken in a drill.

**Options that lost.** A sign of life every minute would add half a million files a year to an archive that only grows. Asking for `--era` whenever the archive
has a later era would hinder each restore after an ordinary recovery, and an operator who must always name it learns to copy the latest.

**Cost.** One list a minute for each of those nodes, and a new kind of file, which earlier releases pass over.

**A site that leaves no trace.** One that is lost within the minute, or never reaches the archive again, writes no note. So the absence of a note proves nothing, and `restore` now wants a sign of the opposite.
A node that runs in a later era writes `eras/entered-ERA-PLACE`, where the place is [that of its folder](forgotten-flag-makes-a-drill-real.md). A backup enters an era that has lost slots unasked only if
its own place is among those. Otherwise the operator names the era. That costs one small file for each boot, and `--era` for an older backup after a recovery on other machines. Refusing beats a guess here.

**Tests.** `TestARestoreEntersNoEraThatItsLogHasOverrunUnlessThatIsNamed` and `TestAnOlderBackupEntersUnaskedOnlyAnEraThatItsOwnNodeHasEntered` in `internal/tools/backup`.
