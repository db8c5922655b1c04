# One caller's slow queries kept all others from that query

**Found by** a reading of the executor.

**How it showed.** A caller kept asking a query with arguments that take 0.2 s. Others' quick questions of the same name were refused as busy.

**Cause.** A round that is cut off charged nobody, so that caller's next query ran at once.

**Fix.** Its caller pays by the clock when the query returns, as for any round that had to be stopped.

**Cost.** None. A debt lasts at most 0.5 s, so a query that takes many seconds still takes most of the time from its name.

**Test.** `TestACallerWhoseQueriesAreCutOffLeavesThatQueryToOthers`.
