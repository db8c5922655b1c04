# `status` blamed disks and links for a node that was unready because of its archive

**Found by** a review of the fixes that make [sequencers](sequencer-ready-without-its-archive.md) and [storage nodes](ready-with-an-empty-archive.md) wait for their archives.

**How it showed.** For such a node `status` named "an emptied, full or hung disk, or peers that cannot reach them". An operator who believed that might have emptied a sound disk.

**Cause.** A node told the gateway only whether it was fit.

**Fix.** `Fitness` also says whether the archive is a cause, and the API's `NodeStatus` passes that on as `archive_fault`. `status` lists those nodes apart. An executor's answer does not depend on its archive.

**What lost.** Adding the archive to the list of guesses, which would still not say which it is. A cause in free text, which would put a lying node's words before the operator.

**Cost.** One byte in a message between nodes, whose links have a new version in this release anyway.

**Tests.** `TestStatusNamesTheArchiveOfANodeThatIsUnreadyForIt`, a case in `internal/tools/cli/status_test.go`, and `TestASequencerThatLacksOldSlotsVotesButIsNeitherReadyNorFit`, which now requires the cause too.
