# A backup leaves out a chain that is named `lock`

**Found by** a test of restores, on real processes.

**How it showed.** `backup` and `backup --check` passed, with no file of that chain. The restored shared executors did not serve it.

**Cause.** `Take` skipped whatever had the last name of a disposable file, at any depth. Chains' folders are named after the chains.

**Fix.** `layout.Disposable` judges the whole path from the node's folder. Forbidding such names lost: chains may have them already.

**Cost.** None.

**Test.** `TestABackupLeavesOutOnlyWhatBelongsToTheDisk` in `internal/tools/backup`.
