# A new index undid the repair of archived rot

**Found by** a test of storage, on running processes.

**How it showed.** A ready node had deleted its mended shards, and pointed to the rotten ones again.

**Cause.** The doubt of a page lived only in the index. A new index adopted the page, and the unclaimed copies on the disk became waste.

**Fix.** A page is passed over if the index has a later copy of any of its batches. If the mended copy has left the disk and no page lists it yet, the old page is still adopted. Nothing is deleted then, and the rot is mended again when it is next read.

**Options that lost.** A signed record of the doubt in the log of pages needs a new format.

**Cost.** The segments of such a page are scanned (not measured).

**Test.** `TestANewIndexKeepsTheRepairOfArchivedRot`.
