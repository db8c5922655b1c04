# The simulated owner skipped a step of giving batches up

**Found by** the simulator, in the fast seed 2,000,002,144 at 519498d5, which was one of 558.

**How it showed.** Two executors of three stayed unready after a give-up.

**Cause.** A shared executor started again 30 ms before all storage was destroyed, since faults of the shared notes go on during that disaster. One executor alone then had a slot that the chain had reported.
The give-up warned of that, and [the manual](../../docs/operate/recovery.md#lost-batches) has the owner name a checkpoint next. The simulator left that step out.

**Fix.** It takes the step, if the warning comes and an executor of that chain has crashed during the disaster. Without a crash the seed still fails. All must then get ready, with the twin's roots.

**What lost.** Executors that take one peer's word for a state would believe a liar. Stopping the faults of notes would avoid the case.

**Cost.** None for the product.

**Test.** That seed, which passes, and counts one "disaster/an owner names the last state".
