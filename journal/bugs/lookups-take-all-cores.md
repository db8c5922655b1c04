# Lookups of a large outcome took all of a gateway's cores

**Found by** a test of gateways, on real processes.

**How it showed.** One caller looked up an outcome with 27 KB of events, up to 1,000 times a second. Another's payments took many times as long as through a second gateway.

**Cause.** Making an outcome readable was charged to a budget in watches and history, but not in `Lookup`, `Submit` or `Follow`, where a copy costs its sender nothing.

**Fix.** Those wait in the budget for heavy calls, at the same price, if their outcomes have over 5 KB.

**Cost.** A gateway shows about 5 MB of such outcomes a second. Streams send them as they are, and do not wait.

**Test.** `TestLookupsOfLargeOutcomesKeepToTheBudget`.
