# An emptied sequencer with an archive never got its past back

**Found by** a test of upgrades, on running processes.

**How it showed.** The gap stood still until a restart, and the log pointed to "Lost slots".

**Cause.** A page was written while the archive was searched, so the search recorded nothing. The backfill kept its later state, and took that for pages on their way to the disk.

**Fix.** The state may be ahead of the gap only while backfilled pages are unwritten. Otherwise it is read again.

**Options that lost.** Dropping the state in the search mends only that one way for the two to part.

**Cost.** One page is read again.

**Test.** `TestABackfillGoesOnAfterTheGapHasMovedUnderItsSearch` writes the page from within the search's read of the archive. Emptying a simulated sequencer 24 times did not
bring the race about, since the simulator never runs two Works at once.
