# A forfeit made scheduled calls anew, and their errands paid twice

**Found by** a test of the ways back from a disaster. A scheduled call had placed five errands, which committed. An unrelated batch was lost with the home's state. After `--forfeit` every payee had 2.

**Cause.** A chain started no scheduled call while it forfeited, and kept them all for later. So the replay had no such errand, its home's leg was forfeited, and the call then placed it again.

**Fix.** Scheduled calls start in their own slots. The log has the reports that brought the time, so they mostly see the same time, and their errands get the same ids. Two things that a hold did had to be said in its place, since a
forfeit has none: a lapse waits for an open leg of its errand, and a leg whose bundle has committed is not refused for the errand's end. Without them, an errand that had committed late became a lapse.

The forfeit goes by the rules of the slot that admitted it, and not by those of the slots that it runs again. Only the forfeit gives those their results, so no old root changes, and a checkpoint from before the switch is safe too.

**Rejected.** Running a forfeit's legs at the time of their yes would also keep the ids of errands that legs place. But transactions wait for no holds there, so time would go back for the keys that they share. Those errands
[end as forfeited](forfeit-lapses-a-committed-errand.md) instead, and so do [those that a leg had scheduled](forfeit-places-an-errand-after-its-bundle.md).

**Cost.** Version 7 (`BlindForfeits`).

**Tests.** `TestAForfeitMakesScheduledCallsInTheirOwnSlots` and `TestAForfeitKeepsAnErrandThatCommittedAfterItsEnd`.
