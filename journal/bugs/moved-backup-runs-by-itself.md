# Restored sequencers begin a second log by themselves

**Found by** a test of restores, on real processes.

**How it showed.** A network had been recovered at new addresses. It was later restored from a backup older than that, with its archives. The log ran
again with no `recover`, and without 160 confirmed payments.

**Cause.** A sequencer dropped its backup's mark if the era's changes listed its key, taking its disk for newer than any vote of that era. But a
restore learns the era from the archive, however long it has run.

**Fix.** `restore` writes its time into the mark, and never one before an era that it knows. The mark is dropped only for an era that was planned
after that time. A mark without a time, as in a plain copy of a backup, is kept.

**An option that lost.** Never dropping it would keep a restored sequencer with a new key from ever signing, since it cannot renounce.

**Cost.** None in a restore by the manual.

**Test.** `TestABackupThatIsRestoredAfterAnEraHasSeatedItsKeySignsNothing` in `internal/sequencer`.
