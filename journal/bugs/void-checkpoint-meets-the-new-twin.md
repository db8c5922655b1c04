# The simulator held a void checkpoint to the twin from after a give-up

**Found by** the simulator, in the fast seed 2,000,001,209 at 38607cc9. Seed 2,000,000,168 had broken the same check on a build that was not kept.

**How it showed.** `same_as_twin` failed for a checkpoint of slot 3,898, some 10 ms after slot 3,901 had made its chain take batches as empty.

**Cause.** The check was wrong. Such a slot replaces the twins at once, and the executor had yet to hear of it. Its checkpoint had the root that the earlier twin had for that slot.

**Fix.** A checkpoint is held to the earlier twin if it is from before the loss, and the executor's own plan for its next start discards it. Any other is held to the present twin, as before.
So a void state that outlives the executor's redo still fails.

**What lost.** Skipping executors that have not heard of the loss, as the check of messages does. That would leave their checkpoints unchecked.

**Cost.** None for the product.

**Test.** That seed, which passes, and counts one "disaster/a checkpoint is void".
