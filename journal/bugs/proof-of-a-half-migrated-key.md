# A key's proof showed a half-migrated state

**Found by** a reading of the executor.

**How it showed.** While a migration lasted, proofs of one slot gave some values in the old form and some in the new. Queries hide that.

**Cause.** Proofs read the stored state, and no migration had been tested with them.

**Fix.** A proof fails as `migrating` until the migration has ended, as a dry run does.

**What lost.** Proving the value that the migration has kept: it lies under another key, so installed clients could not verify it.

**Cost.** No proofs during a migration.

**Test.** `TestNoHalfMigratedStateIsProven`.
