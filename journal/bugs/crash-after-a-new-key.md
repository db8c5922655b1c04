# A sequencer that crashed just after its change of key never came back

**Found by** tests of ordering and of the operator's tools, also under random faults.

**How it showed.** It logged "going on with its next key" every 2 s for ever, and went on with the old one.

**Cause.** The daemon noted what the folder's `registry` held only after the core had started, and a sequencer's core teaches the
same `Network` from its journal. So the file was never written, and each start found no seat for the next key. A write that failed
was noted as done too.

**Fix.** The count is taken before the core starts, and moves only after a write. A node changes to its next key only once the file
seats it. Folders that are stuck mend at their next start.

**Test.** `TestTheRegistryThatSeatsTheNextKeyIsWrittenBeforeTheNodeChangesToIt`.
