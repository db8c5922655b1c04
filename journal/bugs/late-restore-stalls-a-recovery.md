# A restore between the plan and its submission stalls the new era

**Found by** a test of the fixes to restores, on real processes.

**How it showed.** Two successors got their backups after `recover --out`, and before `recover submit`. They never signed, until a second recovery.

**Cause.** A backup's mark is [dropped only for a later era](moved-backup-runs-by-itself.md), and it was dated by the restore. But these keys had never voted.

**Fix.** If the folder still has the mark `new-disk` of `keygen`, and its key has no known seat, the restore dates the backup's mark by that file. It is still never before an era that the restore knows.
That file goes only as the restore ends. At first it went as it began, so a restore that had to be run again had lost the date.

**Options that lost.** The key file's age proves nothing, since a key can outlive its data. Letting a restored node sign once its peers do would let emptied and restored sequencers begin a second log together.

**Cost.** A copy of a folder that had never run, with its files' times, passes for that folder, as it does without a restore.

**Test.** `TestOnlyTheFolderOfAnUnusedKeyCountsAsOlderThanAPlanFromBeforeItsRestore` in `internal/tools/backup`.
