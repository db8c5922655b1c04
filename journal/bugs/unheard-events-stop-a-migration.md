# Events that nobody hears stop a migration

**Found by** a reading of package `app`.

**How it showed.** A step that emitted 129 events, as so many payments do, failed as `too_large`, which stops its chain. A genesis failed likewise.

**Cause.** `Emit` counted events against a call's limits, though a migration and a genesis have no outcome to put them in.

**Fix.** From version 5 on, `Emit` does nothing there.

**Cost.** None.

**Test.** `TestEventsThatNobodyHearsStopNoMigration` and `TestEventsThatNobodyHearsFailNoGenesis` in `internal/executor/resolve`.
