# The backup of running storage that has lost its archive is called whole

**Found by** a test of the fixes to restores, on real processes.

**How it showed.** All storage nodes had lost their archived files, and said so. `backup` still exited with 0.

**Cause.** The daemon takes back [the mark `whole`](hollow-backup-called-whole.md) if the node says that it lacks its past, and only sequencers said so.

**Fix.** A storage node says so while its archive, damage or an unreadable shard keeps it from being ready.

**Cost.** A backup also fails while the node's archive does not answer.

**Test.** `TestARunningNodeSaysThatItLacksWhatItsArchiveHasLost` in `internal/storage`.
