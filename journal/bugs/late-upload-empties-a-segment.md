# A late upload replaced a verified segment by an empty file

**Found by** a test of disks.

**How it showed.** Two tries hung past their time, and a third succeeded. The second then made a new, empty draft, and
the first renamed that over the only copy.

**Cause.** A try that is given up runs on, and all tries shared one draft name.

**Fix.** Each try writes its draft in a folder of its own, so it can rename only what it has written whole. The try that
succeeds removes the others' drafts.

**What lost.** Starting no try while an earlier one runs would let one hung call keep a segment on the disk for ever.

**Cost.** Two folders are made and removed for each upload.

**Test.** `TestATryPublishesOnlyItsOwnDraft`.
