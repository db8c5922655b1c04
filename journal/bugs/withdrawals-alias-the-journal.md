# Withdrawals that were read from the journal changed afterwards, and the log ended

**Symptom.** After a restart of all sequencers, each logged that a leader had proposed an invalid block, and none became ready. Further restarts changed nothing, and `recover` offered only to lose confirmed slots.
A recovery that was to lose nothing could end the same way. Release 0.6.0 has this.

**How it was found.** The log stood after two of six power cuts [at ten times the peak](../against-the-release-on-a-fleet.md). Tests of ordering, of execution and of recorded load then each showed it with a clean restart. Hot keys, or a chain that pauses for a second, are enough.

**Cause.** The journal's records were decoded from the buffer of the replay, under a comment that said they hold no byte string. Version 6 added one: a withdrawal's header. Later records overwrote it, after the block's digest had been checked.
The block was final, and in no page yet, so no sequencer had a sound copy in memory. It takes a withdrawal in the last slots, a journal that goes on past the buffer of 256 KB, and a restart of all.

A restart left the disks sound: a block is judged only after the whole replay, so no spoilt one reached a page. But a recovery wrote the spoilt block into the new era's journal, and deleted the old one.

**Fix.** [A decoded value owns its bytes](../borrowed-bytes.md). A recovery also reads its new journal back, and checks each block against its header, before the old journal goes.

**Networks that 0.6.0 has halted.** One that a restart halted goes on with the new program. One whose recovery spoilt a block in every journal was thought to be lost, but only the headers are spoilt, and each is also in storage,
in the section that its withdrawal names. So a sequencer fetches those sections, and tries their bundles until the block's digest fits (package `mend`). The log's verdicts rule out all bundles but the open ones.
On real processes, a network that stood at slot 135 of 178 mended its blocks in about 4 s, and no client's answer was contradicted.

The search ends after 32 GB of hashing. It can fail if a block withdrew from many bundles and passed over many like them, and the log then says so. Having executors make their old reports again would need no search,
but all of a chain's executors would have to replay from before that slot. The mender can go once no network runs 0.6.0.

**Tests.** `TestABlockThatIsSpoiltInEveryJournalIsMendedFromStorage`, `TestTheLogGoesOnWhenAllRestartAfterAWithdrawal`, `TestAnEraKeepsABlockWithWithdrawals`, `TestABlockWithWithdrawalsOutlastsTheReadingOfALongJournal` and `TestACarryoverNoticesABlockThatChangedOnItsWay`.
The second and third have a journal of a few KB, and fail without the fix only because the simulator now spoils each record after its visit. Testers had run 2,000 seeds without seeing it.

**Wrong guesses.** The first fix copied the record in this one place, and its entry said that no release had the bug. The same alias was also [killing sequencers](padded-messages-keep-memory.md).
