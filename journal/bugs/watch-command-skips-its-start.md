# `harborline watch` skipped payments if it started slowly

**Found by** a test of the command line. The watcher's line stalled for 6 s as it started, and a payment made 2 s in was never shown.

**Cause.** The command took the slot after the newest, however long it had taken to learn that. The library
[had been fixed](watch-skips-its-start.md), but the command had its own copy of the rule, since it needs a cursor to print.

**Fix.** It asks the library, by `CursorSince`, and counts from its own start. After a slow start it may show some earlier outcomes too.

**Test.** `TestAWatchThatStartsSlowlyLeavesOutNoSlotSinceItsStart`.
