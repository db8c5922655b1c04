# A new index undid the repair of archived rot

**Found by** a test of storage, on running processes.

**How it showed.** A ready node had deleted its mended shards, and pointed to the rotten ones again.

**Cause.** The doubt of a page lived only in the index. A new index adopted the page, and the unclaimed copies on the disk became waste.

**Fix.** A page is passed over if the index has a later copy of any of its batches.

That left the case in which the mended copy has gone to the archive and no page lists it yet. It became the usual one once repairs returned there at once. So a page is also doubted when the scan of the archive finds
a copy of one of its batches that is later than all that the page points to.

**Options that lost.** A signed record of the doubt in the log of pages needs a new format. Reading a page's records in the files that the scrub knows to be rotten failed the test, since the scrub does not hear of rot that a reader finds.

**Cost.** The segments of such a page are scanned (not measured).

**Test.** `TestANewIndexKeepsTheRepairOfArchivedRot` and `TestANewIndexKeepsARepairThatHasGoneToTheArchive`. Each fails without its fix.
