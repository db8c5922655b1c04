# The guard against a second log was skipped after a change of key

**Found by** a review of ordering, on real processes.

**How it showed.** After a sequencer's key had been replaced, all four started with empty `data` folders. Three began to sign, and none
logged why the log stood. No slot was made, and no wrong answer was seen.

**Cause.** The guard applies to a node that knows of no decision. But the registry lies outside `data`, and the node took the hand-over's
finalization from it. So it looked like a node with a log.

**Fix.** A node takes a hand-over from the registry only once it knows of another decision. That costs no liveness, since those who
finalized the hand-over keep its notarization. A hand-over in the registry also proves that there is a log, so it forbids a first slot
whatever the disks and storage say. A node whose key is seated only in a later epoch logs the warning too.

**Rejected.** Remembering which decisions came from the registry. They reach the journal and the peers, so the mark would have to as well.

**Cost.** None found.

**Test.** `TestEmptySequencersWaitThoughTheirRegistryHasAHandover`.
