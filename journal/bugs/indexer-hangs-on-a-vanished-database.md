# The indexer hung for 16 minutes when its database's address vanished

**Found by** an audit of the project's assumptions about TCP. It dropped all packets of the first of a URL's two addresses, and the indexer logged nothing for 15 min 39 s.

**Cause.** Statements had no deadline, and keep-alives do not run while bytes are unacknowledged.

**Fix.** Each statement has 20 s, and the next connection tries each address. `TCP_USER_TIMEOUT` was rejected: it is Linux's alone, and misses a frozen server and a
pooler that has lost its own. A fixed deadline would repeat a slow statement for ever, so it doubles with each miss. The statements that end a copy of the state
also get four times what the copy has taken, since a miss there costs the whole copy. That factor is a guess.

**Test.** `TestAFeedLeavesAnAddressThatFallsSilent` and `TestAStatementThatIsOnlySlowEndsAtLast`.
