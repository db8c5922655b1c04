# A segment that could not be opened counted as held

**Found by** a test of storage, on running processes.

**How it showed.** With one file of mode 000, a node was ready and served none of its batches. Its scrub never got past the file.

**Cause.** Only four errors counted as damage. All others were tried again without end.

**Fix.** Each error of the system for a segment makes it unreadable, unless room, descriptors or memory have run out. Its records are fetched again, and the file stays until then.

**Options that lost.** Counting failures, as for an archive, needs further state. A local disk does not refuse reads at random.

**Cost.** A passing error causes a needless repair.

**Test.** `TestASegmentThatMayNotBeOpenedIsRebuilt`.
