# A drill writes to the real archive

**Found by** a test of the operator's tools, on real processes with a bucket.

**How it showed.** A drill kept the backup's `[archive]` table, and put its era and slots in the real bucket. Real backups then failed to restore.

**Cause.** Only a sentence in the manual kept the two apart.

**Fix.** A node with a drill's genesis only reads its archive, and writes to a folder of its own (`archive.Overlay`). A real restore leaves out the
segments of any drill's era that an earlier release has put there.

**Options that lost.** A prefix for drills in the same bucket leaves files that Object Lock keeps for ever. Refusing all writes would rehearse
another system, with failing archives.

**Cost.** A drill's disks keep all that it archives.

**Tests.** `TestADrillReadsItsArchiveAndNeverWritesThere` and the end of `TestARestoreEntersNoEraThatItsLogHasOverrunUnlessThatIsNamed`, in `internal/tools/backup`.
