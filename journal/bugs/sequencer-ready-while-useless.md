# A sequencer that was cut off, or whose disk hung, was ready

**Found by** tests of ordering, of disks and of the operator's tools.

**How it showed.** `/readyz` was 200 at slot 8 of 1,878. With a hung disk the node followed the log from memory and counted as fit,
so the gateway admitted the replacement of another, and ordering stopped.

**Cause.** Readiness compared the last slot with a floor that only peers raise, and asked whether the disk was full, not whether it answered.

**Fix.** Ready and fit need a finalization within 4 s by the node's own clock, and no write of the journal or the slots that has been out for 5 s.
The newest slot is still told without those two, since gateways, storage nodes and successors start from it while the log stands.

**Cost.** While the log stands no sequencer is ready, the sound ones included.

**Tests.** `TestASequencerThatIsCutOffIsNotReady`, `TestASequencerWhoseDiskHangsIsNotReady`.
