# A lying executor could hold up an upgrade without being named

**Found by** a reading of the check of versions.

**How it showed.** An executor that claimed a migration for a version in between got the upgrade refused, and the refusal named nobody. So the owner could not know whom to stop.

**Cause.** Only the refusal for a lacking version named its source.

**Fix.** Every refusal of an upgrade names the executor that it rests on.

**What lost.** Going by a quorum (reasoned). A liar sends the very answer of an honest executor whose program was forgotten. That one would then stop at the upgrade and leave the chain without a spare, which the check is there to prevent. Only the owner can tell the two apart.

**Cost.** None. It stays open that the owner has to stop or replace a liar first: `TestOneLyingExecutorCannotHoldUpAnUpgrade` is still expected to fail.

**Test.** `TestAnExecutorThatInventsAMigrationIsNamed`.
