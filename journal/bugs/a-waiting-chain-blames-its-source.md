# A chain that waited for verdicts blamed its sequencer

**Found by** a run of `TestSlowLinksNeitherStretchSlotsNorBringAStorm` at other seeds. It failed at 4 of 24.

**Symptom.** On slow links, 30 executors changed their sources up to 14 times a second, though no sequencer had failed.

**Cause.** A follower leaves a silent source without a probe if slices have been coming in a row, and two counted as a row. A chain with work in half of its slots often has two, and then none for three.

**Fix.** The row must have lasted for a heartbeat, unless the follower has asked for every slot. Any other probes first, as an idle one does.

**What lost.** To have a waiting chain ask for every slot would make silence a proof, but costs a message for each slot and executor.

**Cost.** When a sequencer dies, an executor whose chain is neither idle nor busy in every slot leaves it about 30 ms later (computed).

**Test.** That test, which now passes at all 24 seeds. Its default seed passed before too.
