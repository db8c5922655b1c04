# Compacting could take the room that the index needs

**Found by** a test of storage, by reading.

**How it showed.** In simulated time, a node with 24 MiB free copied a segment. One of 1 GiB could fill the disk, and the round that deletes the old segment needs room too.

**Cause.** Compacting stopped only when a write had failed.

**Fix.** A segment is chosen only if its copy leaves 64 MiB, and is given up if that is gone meanwhile. Stopping at the whole reserve would keep a full disk from freeing itself.

**Cost.** On such a disk, a segment's waste stays until there is room for the rest.

**Test.** `TestCompactingLeavesTheIndexItsRoom`.
