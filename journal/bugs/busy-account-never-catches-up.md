# The follower of a busy account never caught up

**Found by** a test of gateways, on real processes.

**How it showed.** With a round trip of 40 ms to the executors, and 175 large outcomes a second for one account, its follower got about 100 a second. One of the whole chain caught up within 8 s.

**Cause.** An account's watch always asked for short spans, so as to read little of the rest of the chain. Each takes a round trip.

**Fix.** It asks for a long span where the account's index shows that this saves at least two short ones. The last span tells how many slots each would cover.

**What lost,** by reasoning. Long spans throughout would read sixteen times as much for a quiet account. Asking for several at once would need more of an executor's places for each watch.

**Cost.** Such a watch reads up to five times as many bytes. No watch gets more than 256 KiB in a round trip.

**Afterwards,** in one run, an `Unproven` follower caught up within 8 s. One that proves its spans got about 225 a second, and so gained slowly. That had [another cause](account-outruns-its-history.md).

**Test.** `TestABusyAccountCatchesUpOverALongRoundTrip`.
