# A watch "from now" gave the past

**Found by** a test of the connectors.

**How it showed.** An observer whose gateway was down refused `History`, but took a watch without a cursor. It later gave that watch a
payment that was final 8 s before it began. A gateway that was cut off took such a watch too.

**Cause.** The hub took the slot after the core's newest for "now". The observer's check for being behind came later, where the start was never zero.

**Fix.** The API has its core catch up before any watch from now. A gateway waits for its barrier, as for a read. An observer refuses while it is behind.

**Rejected.** Judging a gateway by the age of its header: it counts as current for seconds after it is cut off.

**Cost.** A round trip to the sequencers at the start of such a watch. A Go or TypeScript `Client` always names its start, and does not pay it.

**Test.** `TestNobodyWhoIsBehindTakesAWatchFromNow`.
