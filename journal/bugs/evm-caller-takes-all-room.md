# One caller took all of an EVM server's room

**Found by** a test of crowds and slow clients.

**How it showed.** One address's queued calls got 9 of 20 payments of another refused. One socket's unread logs failed all others' large requests, and closed their subscriptions. One socket's dry runs got all 20 of another's refused by the gateways.

**Cause.** The budgets of calls, large messages, subscriptions and filters were not shared out, and dry runs had none.

**Fix.** One type, `Budget`, gives a caller at most three quarters, and keeps a reserve for callers who hold little. Dry runs take turns by caller.

**Cost.** A lone caller has a quarter less room, and 16 dry runs at once for each set of chains. About 66 addresses can still fill a budget.

**Test.** `TestOneCallersCallsLeaveRoomForAnothers`, `TestUnreadAnswersLeaveRoomForOthers`, `TestOneCallersFiltersLeaveRoomForAnothers`, and the flood of dry runs in `bundles.test.ts`.

**Wrong at first.** A test of the fix found two turns that were held during a wait. Dry runs for a paused chain took all of a caller's, so they now queue by their set of chains. A slow socket took all of its address's turns at the disk, so a socket now has one.
See `TestDryRunsForAStoppedChainDelayNoOthers` and `TestASlowSocketKeepsNoOtherFromTheDisk`.
