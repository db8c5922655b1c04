# A migration ran twice, or never

**Found by** a test of applications. Version 2 turned units into hundredths. A chain that went 1, 2, 3 and back to 2 made 70,000 of
7 units, and one that went from 1 to 3 left them at 7.

**Cause.** A chain ran the steps of the version that it changed to, at every change, and no others.

**Fix.** Under version 3 of the rules, steps run only on a change to a version above all that the chain has run. The registry tells
that, so it also holds for upgrades that are older than the fix. And a gateway refuses an upgrade that passes over a version
with a migration, and says which to go to first. It learns those from the executors, whom it asks for their versions anyway.

A review found what that left: a chain that goes 1, 2, 1 and 2 again strands what version 1 stored the second time. Running the steps again is right
for a migration that moves entries, and wrong for one that changes them in place, and no chain can tell which. So a gateway refuses that last step, and the owner
goes on to a new version that says what to do. It also refuses going back past a migration to a version with steps of its own, which may or may not be meant to undo it.

**What lost.**

- Running the steps of every version in between. Which those are depends on the program, so a later program without one of them would
  replay the chain to another root.
- Having the command list them in the registry, a slot apart. Calls would run under a version that the owner never chose, and programs that use the client would not be covered.
- Skipping only versions that the chain has run. One that starts at 3 and goes back to 2 has its state in the new form already.

**Cost.** An owner takes one step for each migration. A new migration needs a version number above all earlier ones. Balances that
were migrated twice stay so: only their owner's next version can know what is right.

**Tests.** `TestOnlyAChangeToAHigherVersionThanEverMigrates` in `internal/executor/resolve`, `TestGoingBackAndOnAgainMigratesNothingTwice` in
`app/apptest`, and `TestAnUpgradeThatPassesOverAMigrationIsRefused` in `internal/gateway`.
