# After a power cut, changed code changed a verified final outcome

**Found by** a test that followed up leads. A call was final with the result 5. Two executors lost power before their next report, and came
back with code that was changed under the same version. A lookup then verified the result 6 for the same id and slot.

**Cause.** The log vouches for a chain only up to its last report. For the slots since then an executor kept a note of its digest, in a mapped
file that it never synced. So did the part that signs outcomes ahead.

**Fix.** Both notes are synced before anything that they cover is told. The sync runs beside the roots, and one serves all slots that wait.
Reports do not wait for it. Each note lies in a block of its own, and the witness uses two in turn, so a torn write harms no earlier note.

**What lost.** Recording the program's hash and the machine's boot, and refusing a changed program after an unclean end. That costs no sync,
but behaviour can change with the same program, by its environment or its libraries.

**Cost.** Each executor syncs once for each slot that it runs, or less often if its disk is slower than the slots. Final outcomes and reads wait
for that, so an executor whose disk hangs stops answering, and one whose sync fails stops. An emptied folder has no note.

**Tests.** `TestNorCanItAfterAPowerCut`, `TestNoOutcomeIsToldBeforeItsNoteIsSynced` and `TestChangedCodeCannotTakeBackAnOutcomeThatWasSignedAhead`
in `internal/executor`. A full disk has [its own entry](answers-without-a-note.md).
