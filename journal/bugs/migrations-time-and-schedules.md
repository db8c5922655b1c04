# A migration sees the time move, and schedules calls that do not exist

**Found by** a test of the authors' kit, on real processes.

**How it showed.** Of 200,000 visits, the last saw a time 18 s after the first. `Schedule` took a misspelt method in a migration, and the call failed when it was due.

**Cause.** Each step got its slot's time. A migration has no program in its context, which lifts the guard on names, and so also lifted the checks of `Schedule`.

**Fix.** From version 5 on, the state keeps the time of the migration's first slot until its end, and `Schedule` checks against the version that migrates.

**Options that lost.** A field in the snapshot would need a second form of that, where a key in the state needs none.

**Cost.** Such a slip now fails the migration, which stops the chain until its program is mended.

**Tests.** `TestAllStepsOfAMigrationSeeOneTime` and `TestAMigrationCannotScheduleACallThatCannotBeMade` in `internal/executor/resolve`.
