# A restore waited for archived files that were lost before its backup

**Found by** an old script for [another bug](going-back-wipes-the-only-state.md), which could no longer be set up.

**How it showed.** The sequencers lost their archives, the slots were given up, and a new backup was taken, as the manual says. Its restore was refused, since the archive "lacks segment 3, which the backup counts on".
That lasted until a later segment was archived. Only `--no-archive` got past it.

**Cause.** A lost segment stays in the catalog, since it may come back. The check for a hollow archive went by the catalog alone.

**Fix.** It passes over the segments that the backup's own record of damage has as away.

**Test.** `TestABackupDoesNotCountOnFilesThatWereLostBeforeIt` in `internal/core/disklog`.
