# A well storage group hid a failing one from the alerts

**Found by** a test of the operator's tools, which killed four nodes of one of two groups of seven.

**Cause.** The rules took the best figure, and the share that is up, over all storage nodes. Nothing labelled a node with its group.

**Fix.** `harborline targets` writes the label `group`, and the rules and the dashboard go by it.

**What lost.** A label on the nodes' own metrics: `up` of a dead node would not have it.

**Cost.** Operators have to write `targets.json` again.

**Test.** The cases with two groups in `deploy/alerts_test.yml`.
