# A chain that joined a shared executor changed an older chain's time zone

**Found by** a test of shared executors, on real processes.

**How it showed.** A chain of release 0.2.0 went on in UTC, and dated a sale a day earlier.

**Cause.** Each seat started the whole process again in the zone that it wanted.

**Fix.** The first chain decides. A chain of the other sort is refused with an error, unless the host's zone is UTC.

**What lost.** A zone for each seat is impossible, since `time.Local` belongs to the process. Refusing every mix would have stopped sound groups on hosts in UTC.

**Cost.** Outside UTC the two sorts cannot share a process. After a restart the older sort starts first.

**Test.** `TestNoChainChangesItsNeighboursZone`.
