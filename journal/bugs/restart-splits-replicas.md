# A restart split a chain's replicas

**Found by** a test of the core, on processes. After a rolling restart the chain went on, but no executor could replay its log any more.

**Cause.** A deciding leg's forecast counts toward `large_call_bytes`. When the leg missed its turn the forecast was dropped, and the sum was not
lowered until the deadline. A restored chain adds it up anew. So near that limit one replica said `busy` and another yes, with the same digest before.
The tests compared digests, snapshots and outputs, which show such a sum only while its limit decides something.

**Fix.** Each item that changed is counted again as the slot ends, where it is also hashed. Counting it again in `park` alone would have left the next such path open.

**The class.** `CheckRestorable` restores a chain, and compares every field of the two, of their items and of their keys, but for a list of those that last one slot.
It runs after every slot of every scripted and random schedule, so no limit has to bind. It found this sum and no other. The pinned schedules of versions 1 and 2 pass it, and
release 450da15 has no forecasts.

**Cost.** None in outcomes. The package's tests take about a third longer.

**Tests.** `TestAForecastThatHasEndedCountsTowardNoLimit`. Without the fix the rich and the harsh schedules fail too.
