# A restore succeeds beside an empty archive

**Found by** a test of the operator's tools, on real processes.

**How it showed.** The archives' copies had not arrived. `restore` exited with 0, and a second run left the data as it was. The plan kept none of
1,600 payments after the backup.

**Cause.** No later file was taken to mean that nothing later had been archived.

**Fix.** The restore refuses if the archive ends before the backup's catalog does, or has neither a segment nor the seat's mark. In both cases it has no
segment to add, so `--no-archive` gets past an archive that is really gone.

**An option that lost.** Asking for every file of the catalog would refuse an archive that has replaced a lost one. So a copy that has got past the
backup's last file, and is still under way, passes.

**Cost.** None.

**Test.** `TestARestoreRefusesAnArchiveThatIsNotAllThere` in `internal/tools/backup`.
