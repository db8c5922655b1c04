# A query that looped kept a shared executor's seat from starting again

**Found by** a review of shared executors.

**How it showed.** In a test with real links, a seat that stopped while a query looped was never closed. So its chain stayed down there until the process was restarted. A takeback stops a seat in the same way.

**Cause.** A seat closed only once all its Works had ended, and a query's Work may never end.

**Fix.** A seat does not wait for queries. It detaches them from the state, and then closes that. Its later lives refuse a query of that name until the old one returns, or each could leave a further core busy.

**What lost.** Ending the process would let any reader of one chain stop all of them. Closing after a timeout could close files that another Work still uses.

**Cost.** A query that still loops keeps its seat's old state in memory, since it may hold values that lie in it. That is at most one copy for each name of a query.

**Test.** `TestASeatStartsAgainThoughAQueryLoops`.
