# Deletes load all their old values from a state on disk

**Found by** a test of executors, on real processes.

**How it showed.** One call deleted 3,700 values of 1 MB. The executor went from 1,700 to over 4,700 MiB, where it asks for 4,352.

**Cause.** [The earlier fix](deletes-copy-the-state.md) bounded the undo, but on disk `Apply` gathered all old values before that. Near the limit on state, `overfills` kept them too.

**Fix.** Past 64 MiB, `readOlds` keeps only sizes. `overfills` drops each value once it has its size.

**Options that lost.** Reading only a value's length needs another format of files.

**Cost.** None. Such a slot still reads each value, one at a time.

**Tests.** `TestASlotThatDeletesMuchOnDiskLoadsLittleOfItAtOnce` in `internal/executor/state`.
