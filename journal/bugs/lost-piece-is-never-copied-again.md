# A lost piece was never copied again, and a restore stopped at the hole without a word

**Found by** a test of storage, which deleted one file from a running sequencer's archive. Its figures are not measured again here.

**How it showed.** The node stayed healthy and added useless pieces. After all machines were lost, `restore` succeeded, and `recover` kept slot 148 where packs reached 4096.

**Cause.** The scrub goes by the catalog, which has only segments that have left the disk. [Early copies](restore-drops-what-packs-have.md) were trusted until the next start, and only the last piece was looked for.

**Fix.** At the pace of the scrub's lists, `checkCopies` compares the early copies and the open segment's pieces with the archive's lists. It forgets what is missing or short, so the usual copying makes it again.
It joins the pieces with the restore's own code. `restore` names each segment whose later pieces a hole cuts off. It does not refuse, since another sequencer's archive may have those slots.

**Tests.** `TestALostEarlyCopyIsMadeAgain` and `TestARestoreNamesAHoleAmongThePieces`.

**Cost.** Two lists in 84 s for each sequencer at the default `scrub`, beside that budget.

**Still open.** Rot that keeps a copy's size is found only when its segment leaves the disk. `restore` does not name a closed segment that is gone with all its pieces.

**Wrong guess.** The test first took the second piece by name, and passed without the fix: offsets in names do not sort as numbers.
