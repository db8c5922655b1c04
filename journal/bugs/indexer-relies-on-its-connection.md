# The indexer took its PostgreSQL connection to be its own, and to end with it

**Found by** tests of the connectors, and a search for what users of similar tools report.

**How it showed.**

- Behind PgBouncer in transaction mode, one chain's outcomes landed in another chain's schema.
- After the first indexer's machine died, the standby waited for PostgreSQL's keepalive, which takes two hours.
- A waiting standby stopped `VACUUM` and `CREATE INDEX CONCURRENTLY` in the whole database.

**Cause.** The schema, the lock, the temporary table and the prepared statements all belonged to the connection. The standby waited for the lock inside a statement.

**Fix.** Each of those lasts for one transaction at most. A transaction first moves the position from the one that its writer knows, and writes nothing if that fails.
So safety needs no owner. A standby polls, and begins to write once the position has stood still for 3 s. Each transaction sets its own timeouts and keepalives.
It also tries the old lock, so that an indexer of an earlier release can share the schema.

**Rejected.** Keepalives on the connection and polling for its lock: that mends neither the pooler nor a frozen indexer. A lease in a new column: it changes installed tables,
and the comparison is needed anyway. A lasting table for copies: two indexers would need one each, and a dead one's would stay.

**Cost.** A takeover after a plain kill takes 3 s and not 1 s, and so does a restart. A copy of the state is one long transaction, and a standby may copy in vain beside it.
Statements are parsed anew each time. An indexer that is frozen in the middle of sending a statement still holds up the standby, until it goes on or ends.

**Tests.** `TestIndexersShareAPoolersSession` and `TestAStandbyIndexerHoldsNothingAndTakesOverFromASilentOne`.
