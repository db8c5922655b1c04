# One caller's lookups took all of an executor's searches

**Found by** a review of gateways.

**How it showed.** In simulated time, with disks as slow as an archive, one caller asked for 4,096 unknown ids. All three of another's lookups were then refused as `unavailable`, which blamed the chain.

**Cause.** An executor queues 4,096 bare ids in the order of their arrival, and one caller's share at one gateway is as large.

**Fix.** A gateway asks a chain for 256 of a caller's ids at once. The rest wait, unless another caller wants the same id. If their time runs out while the chain answers, they get `overloaded`.

**What lost,** by reasoning. Turns at the executor need the caller in the message. A smaller share would refuse bursts that a quick chain answers in time.

**Cost.** One caller looks up 256 ids in a round trip. In that test about 700 of the flood were answered, against 1,472 before. Sixteen callers can still fill the queue.

**Test.** `TestOneCallersLookupsLeaveAnotherItsAnswer`.
