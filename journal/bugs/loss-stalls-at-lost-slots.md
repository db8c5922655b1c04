# Lost batches next to lost slots cannot be given up

**Found by** a test of restores, on real processes.

**How it showed.** The sequencers' and storage's archives were lost together. `loss give-up` timed out, so no storage node got ready again.

**Cause.** The search read up to 64 slots before each lost batch, to join spans, and failed with any of them. Here they were lost slots.

**Fix.** It reads nothing before the first lost batch, where there is no span to join. Elsewhere a slot that does not come within 10 s ends the
span. That only makes the change longer.

**An option that lost.** Telling the command which slots are lost needs a flag, or a new answer from sequencers through gateways.

**Cost.** Up to 10 s if lost slots lie between lost batches.

**Test.** `TestBatchesNextToLostSlotsCanBeGivenUp` in `internal/tools/audit`.
