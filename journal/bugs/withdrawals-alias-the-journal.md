# Withdrawals that were read from the journal changed afterwards, and the log ended

**Symptom.** After a power cut of all machines under load, every sequencer logged that a leader had proposed an invalid block, and none became ready. Further restarts changed nothing. No release had this.

**How it was found.** The log stood after two of six cuts [at ten times the peak](../against-the-release-on-a-fleet.md). Only the second kept its logs.

**Cause.** The journal's records were decoded from the buffer of the replay, under a comment that said they hold no byte string. Version 6 added one: a withdrawal's header. Later records overwrote it, after the block's digest had been checked.
The block was final, and in no page yet, so no sequencer had a sound copy in memory. It takes a withdrawal in the last slots, a journal that goes on past the buffer of 256 KB, and a restart of all.

**Fix.** Each record is copied before it is decoded. With that, the seven halted sequencers went on from the same disks, and `status` called the network healthy. The other readers of a replay copy what they keep, or keep no bytes.
The test is `TestABlockWithWithdrawalsOutlastsTheReadingOfALongJournal`.
