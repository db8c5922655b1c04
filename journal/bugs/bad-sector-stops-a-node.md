# A bad sector stopped a node, and was put down to the wrong segment

**Found by** a test of storage.

**How it showed.** A node whose newest segment gave EIO did not start, and a sequencer ended when a page did. The same
bytes zeroed were mended. A replay's error did not say where it had failed.

**Cause.** `disklog` passed the system's errors on, and each owner judged them in its own way.

**Fix.** `ErrUnreadable` stands for EIO and a missing file, apart from `ErrCorrupt`. A replay reads such a stretch again
by blocks, reports only the records in the bad ones, and goes on. Any other failure is a `ReadError` with its position,
and says nothing of the records. A last segment whose end cannot be read is left as it is, and a new one is begun.

**What lost.** Taking EIO for damage at a start would cut synced records off as a torn tail.

Taking it for plain damage in the journal was wrong too: in a simulated storm, a passing fault during a
blackout let a sequencer fall back on its peers' memory and vote twice. With an unreadable journal it joins only by its
nonce. Where it would fall back it stops, so that the next start reads again.

**Cost.** A segment that was left so ends in damage for good, so a sequencer asks its peers for its votes. One with a
lasting bad sector stays on the disk.

**Test.** `TestABadSectorCostsOnlyItsRecords`, `TestAMissingFileIsDamageOfItsOwnSegment`,
`TestAReplayNamesWhereAPassingFaultStoppedIt`, `TestALastSegmentWhoseEndCannotBeReadIsNotCut`,
`TestPagesThatTheDiskRefusesAreFetchedFromPeers`,
`TestAnUnreadableJournalIsDoneWithoutOnlyWhileAQuorumSigns`.
