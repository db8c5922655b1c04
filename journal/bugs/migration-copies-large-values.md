# A migration copies all the large values that it deletes

**Found by** a test of executors, on real processes.

**How it showed.** One step deleted 1,700 values of 1 MB. The executor took 7,438 MiB where it asks for 3,584, and under a hard limit it ended at every start.

**Cause.** `keepOverwritten` copied each old value for the old version's queries, and fuel charges a delete only for its key.

**Fix.** From version 5 on, a value of over 4 KiB stays in place, and the write is kept instead (`postponed.go`). Steps and the new version's queries see it at once. The last step makes it, for some 25 MiB a slot.

**Options that lost.** Charging for the old bytes would fail such a step as `out_of_fuel`, which stops the chain just as well.

**Cost.** A further look-up for each large value that is read during a migration, and some more slots at its end. Slots of version 4 still replay with the copies.

**Tests.** `TestAMigrationCopiesNoLargeValueThatItReplaces` in `internal/executor/resolve`.
