# `loss` advised a step that lost payments which an executor still had

**Found by** a test of the operator's tools, on real processes.

**How it showed.** One executor had all of 20 confirmed payments, and had run one more lost batch alone. The command said that no state outlasts a give-up, and advised `--new-results`. The payees then had nothing.

**Cause.** It counted executors that had run further, and named none.

**Fix.** If only such executors have the effects, it names them, and advises a checkpoint before the give-up. That kept all payments in both runs.

**What lost.** Refusing the give-up: a chain without its owner would then hold up all others.

**Cost.** None.

**Test.** The cases of keepers in `internal/tools/audit/loss_test.go`.
