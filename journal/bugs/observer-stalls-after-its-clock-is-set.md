# An observer stalled after its slow clock was put right

**Found by** a check of clients' records against the promises.

**How it showed.** An observer started with a clock that was an hour slow, and that was then stepped forward. It stayed just before its chain's last work, and refused reads.

**Cause.** The offset between the local clock and the log's only falls, until a probe of the sequencers starts it afresh. An observer's probes get no answer, since
a gateway could name an old slot. So all new slots seemed an hour old.

**Fix.** An observer takes the offset anew from each slot: zero, unless that slot would lie in the future.

**Rejected.** An offset that is always zero: with a slow clock, waits that count from a slot's time would last as long as the clock is behind.

**Cost.** None.

**Test.** `TestAnObserverGoesOnAfterItsSlowClockIsPutRight`.
