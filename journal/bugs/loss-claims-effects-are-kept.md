# `loss show` said that a chain keeps effects which no executor had

**Found by** a test of restores.

**How it showed.** After a restore, or with all executors emptied, `loss show` and `loss give-up` said that the chain "keeps their effects". It then stood still.

**Cause.** A batch counted as kept if a report in the log covered it. The executors were asked only about later ones.

**Fix.** Each executor is asked where its present state stands. Unless a quorum has one that outlasts the give-up, both commands name those that do, and
the checkpoint that the owner must make. The give-up is not refused for that, since a forfeit has to come after it.

**Cost.** A search waits up to 5 s more for each affected chain with an executor that hangs.

**Test.** `TestAFindingSaysWhoKeepsTheEffects` in `internal/tools/audit`, and the case `forfeit-after-a-lost-vote` of `scripts/recovery`.
