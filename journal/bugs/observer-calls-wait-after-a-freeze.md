# After a freeze, calls to an observer waited for up to their timeout

**Found by** [the work on NATs that forget](../reaching-a-gateway.md), which left it open.

**Cause.** A call that was open while its process was frozen stayed on a connection that the way had forgotten. Only its own deadline ended it.

**Fix.** Both clients notice a gap of the wall clock. A connection that is then silent for 3 s is given up, and its calls are made again, which is safe since they only read. That try does not count against `RetryFor`.
Go closes the connection, since HTTP/2 would use it again.

**What lost.** Giving up every connection at a gap: a copy of a large state would start again after each pause. A shorter silence for all calls: a read may rightly wait for its slot.

**Cost.** A timer that runs once a second for each connection or call. An observer's own calls to gateways are unchanged, and end by their deadlines.

**Tests.** `TestCallsToAnObserverGoOnSoonAfterASleep`, and its twin in `observer.test.ts`.
