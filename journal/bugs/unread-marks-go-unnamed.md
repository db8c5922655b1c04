# A node that may not read the others' marks looks healthy

**Found by** a test of storage, on real processes.

**How it showed.** The node archived nothing, and neither `status` nor ArchiveCrowded named it.

**Cause.** A count that failed was never reported, whatever had made it fail.

**Fix.** If the node can read its own mark and another fails again, it reports a crowded archive until a count succeeds.

**Options that lost.** Reporting every failure would call each outage a crowd. Going by the kind of error depends on the server.

**Cost.** Up to two more reads of one byte after a failed count.

**Test.** `TestANodeThatCannotSeeWhoSharesItsArchiveSaysSoUntilItCan` in `internal/core/disklog`.
