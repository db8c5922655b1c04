# A gateway asked again and again for answers that were on their way

**Found by** reading, after the same mistake had kept a sequencer from catching up. It showed in the simulator.

**How it showed.** With answers that took 3 s, every span was sent several times by every executor. A page of slices that took 5 s was
asked for up to 14 times and never taken, so no proof from the log could be had.

**Cause.** The pauses ended at 1 s and 400 ms whatever answers took, and each try is answered in full.

**Fix.** A question waits at least twice as long as such answers have taken, and doubles its pause up to 4 s. A span or a listing is not
asked of an executor whose share is in hand. The estimate is kept for each chain, so a slow one delays no other. A page is given up after 15 s.

**Rejected.** Giving spans up: their callers wait on purpose, and a span ends with its last caller.

**Cost.** After a long outage of a chain, its followers go on up to 4 s after it is back, where it was 1 s.

**Tests.** `TestSlowSpansAreNotAskedForAgainAndAgain`, `TestSlowPagesAreWaitedFor`.
