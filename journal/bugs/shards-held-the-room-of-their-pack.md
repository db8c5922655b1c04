# On a small disk, shards held the room that their pack needed

**Symptom.** One node of four was down for 100 s, with disks of 1.5 GB. After its return no pack was made again, though every archive worked.

**How it was found.** By a test of limits on real processes.

**Cause.** A draft got only what was free beyond 512 MiB. Shards stayed on the disk while fewer than eight ranges waited. So they waited for a pack whose room they held. A build that had failed was not tried again in its turn, either.

**Fix.** From version 7 on, a draft fits in memory. A larger one still needs the disk. If the next pack lacks that room, the disk counts as tight and its shards go to the archive. A failed build begins again after a second.
`TestPacksGoOnWhenWaitingShardsHaveTakenTheRoomOfTheirDraft` shows both cases.
