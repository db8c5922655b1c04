# New callers at a hot key abort where its executors are slow (open)

**Found by** a test of [another fix](slow-reports-look-like-a-hot-key.md), on processes, whose figures these are. A hot key's executors were stopped for 100 ms and ran for 20, as under a CPU quota. Of 200 bundles a second from
40 new callers, 25 to 114 were saved and then aborted as `timeout` or `conflict`. That showed in 10 of 12 cases at 96ca8dcd, with three networks on four cores, and more rarely with less load. It did not show in 3 cases without pauses.

**Cause.** Not traced. Our guess is that a chain's pool lets 24 bundles in before it knows anything, which is more than such a key serves by the deadline.

**No fix was tried.** A smaller first pool would slow every new caller of free keys. The aborts are true and whole, and the bundles may be signed anew.

**Test.** `TestCallersThatBeginAtAHotKeyWithSlowExecutorsDoNotAbort` is expected to fail. A simulated executor catches up at once after a pause, so it takes longer pauses, on both chains, and 10 ms to the other nodes.
Of the 12 such stagings that we tried only that one showed it, with 10 aborts in each of three runs.
