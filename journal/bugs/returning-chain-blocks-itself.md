# A chain that returned to a shared executor did not start

**Found by** a test of shared executors, on real processes.

**How it showed.** The chain's emptied data was refused as that of another seat.

**Cause.** The process starts under its old registry, which claimed the folder for the old index.

**Fix.** A shared executor's seat takes over the data of the same chain under any index. No state or note depends on the index.

**What lost.** Asking for the registry first fails while the gateways are down.

**Cost.** None. The old data no longer has to be deleted.

**Test.** The test of a shared executor's folder in `internal/process/layout/shared_test.go`.
