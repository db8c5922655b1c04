# A real restore of a drill's backup made another drill

**Found by** a test of drills.

**How it showed.** `restore --real` into a new folder exited with 0, and the folder's genesis said `"drill": true`.

**Cause.** The backup's genesis is copied as it is. Only the target folder was checked against the purpose.

**Fix.** `--real` refuses such a backup before it writes anything, and exits with 2.

**Cost.** None.

**Test.** `TestARealRestoreRefusesADrillsFolders` in `internal/tools/backup`.
