# One flipped bit in the index hung a storage node

**Found by** a test of the platform.

**How it showed.** After 64 flushes the node entered no more batches, and a restart did not help.

**Cause.** Only a merge read the rotten block. Pebble retries a failed merge or flush for ever, and tells only a listener. Its first level then reached the limit at which writes wait.

**Fix.** The store remembers corruption, and any other error while the retries still meet it, and `Commit` and `Flush` return that. The node then makes a new
index, or tries again. Writes no longer wait for merges, so a folder that is already at the limit gets the error too.

**What lost.** Abandoning the stuck call in a goroutine: it holds the lock that closing the store needs.

**Cost.** Nothing bounds the first level but the merges' own speed. Reads are slower while it is long.

**Tests.** `failure_test.go` in `internal/base/kv/pebblekv`.
