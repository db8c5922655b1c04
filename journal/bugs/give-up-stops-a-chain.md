# A give-up stopped a chain whose late state only one executor had

**Found by** the simulator, in the fast seed 2,000,003,128 at 9e40df52, and by a test of replicas that stand apart.

**How it showed.** `loss give-up` warned, and went on. The other executors could then neither replay the lost batches nor get a snapshot, which a quorum must sign. In the seed, the give-up also voided the only state with their effects.

**Cause.** One executor's state may be a lie, so only the owner's word can make it the chain's. Nothing asked for that word in time.

**Fix.** `loss give-up` and `loss submit` refuse until the log names a checkpoint with those effects, or a quorum has them. The simulated owner takes that step first, and the seed passes at that commit with this change alone.

**Options that lost.**

- Carrying the checkpoint in the give-up's own change needs new rules, and the owner's, the executor's and the admins' keys in one file. Two changes in order do the same.
- A refusal that nobody can overrule would let one absent owner hold up all other chains. So there is `--leave-waiting`.

**Tests.** `TestAGiveUpWaitsForTheCheckpointThatKeepsAChainGoing`, `TestAChainGoesOnAfterAGiveUpThoughItsReplicasStoodApart`, and the case `one-executor-has-the-state` of `scripts/recovery`.
