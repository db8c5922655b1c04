# A renamed field left stale rows in the index

**Found by** a test of the connectors.

**How it showed.** A program renamed a table's field as the manual says. In PostgreSQL, 290 of 300 rows kept the old name, at a current position.

**Cause.** An entry's JSON comes from the program that sends it, but a cursor named only the state. So the feed went on, and sent only what calls rewrote.

**Fix.** A cursor's root is masked with a digest of the tables' names and Go types. If a type has an encoder of its author's, the program's file counts too. Under another
digest the root is unknown, and the feed restarts as it does for any unknown root.

**Rejected.** A fifth part in the cursor: installed observers would refuse it as malformed, which ends a follower. With the mask they restart the feed.
Always using the program's file: two builds behind one address would send the whole state at each switch.

**Cost.** Each follower takes the whole state once after this upgrade, and again whenever the digest changes.

**Tests.** `TestAFeedRestartsOnlyIfTheProgramShowsItsTablesOtherwise` and `TestAFormHasAllThatDecidesTheJSON`.
