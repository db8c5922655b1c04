# A follower from "the next slot" skipped payments

**Found by** a test of the clients.

**How it showed.** With two executors paused, or its usual gateway cut off, a new follower never showed a payment that was
sent after it began, and gave no error.

**Cause.** The gateway turned slot 0 into a number, anew at each attempt, and the clients took a first span from any slot.

**Fix.** The client fixes the start once, from the newest proven header, and never sends 0. If that took over a second, it
goes back by as many slots as fit in the time, so an outage at the start loses nothing.

**Rejected.** Going back after any delay: on a busy machine a new follower would often show the payment before it. Finding
the slot by its time needs a search of the log, and trusts the client's clock.

**Cost.** One more round trip at the start. After a slow start, outcomes from before it may be shown. A payment that is final
within the round trip is before the start; a caller who needs more takes the slot from `Refresh`.

**Tests.** `TestAFollowerFromTheNextSlotMissesNothing`, and its twin in `follow.test.ts`.
