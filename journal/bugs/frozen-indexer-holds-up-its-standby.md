# An indexer that froze within a statement held up its standby

**Found by** a test of [an earlier fix](indexer-relies-on-its-connection.md).

**How it showed.** A relay kept back the end of one statement, and the standby never wrote. If that was while the first indexer started, no other could start.

**Cause.** A statement with arguments is several messages. Between them PostgreSQL calls the session active, so the timeout for idle transactions does not run, and the session keeps its locks.
A frozen process's kernel still answers keepalives.

**Fix.** No indexer waits for another's advisory lock within PostgreSQL. If it finds one taken, by a session that has waited 5 s for the rest of a statement, it ends that session.
It then tries again at once: after a pause, one whose line stalls took the lock back in 7 runs of 24.
Ending a session is always safe, since a transaction first compares the position. The wait doubles with each session that an indexer ends, until it has written, so two on slow lines cannot end each other for ever.

**What lost.** The simple protocol, where a statement is one message: a chain's text would be spliced into SQL. `transaction_timeout`: it needs PostgreSQL 17, and would end a long copy.

**Cost.** One query each time an indexer finds a lock taken. PostgreSQL lets a role end only its own sessions, so indexers with different roles need two grants. Without those the standby waits as before.

**Tests.** `TestAStandbyIndexerTakesOverFromOneThatIsFrozenWithinAStatement` and `TestAnIndexerStartsBesideOneThatIsFrozenWhileItCreatesTheTables`.
