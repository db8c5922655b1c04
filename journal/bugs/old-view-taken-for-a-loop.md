# An audit of an older slot was taken for a loop

**Found by** a test of applications, by reading. We measured it on the state, and staged the rest in simulated time.

**How it showed.** A view probes each later slot. 10,000 reads of a slot that was 1,000 back took 170 to 700 ms on a busy machine, and a page of `audit` makes that many.
After 100 ms its whole round was refused as busy, and so was that query for everybody. An audit must stay at one slot, so it could not get on.

**Cause.** The time after which a query counts as stuck allowed for its fuel, but not for the age of its view.

**Fix.** Reads of a slot over 32 back run in a round of their own, which gets 4 ms more for each slot. They no longer join a round that holds up slots.

**What lost.** More time in the usual round, since all other reads would wait for it. Counting any use of the state as progress: a slow loop could then keep its round for minutes.

**Cost.** One more thread may run queries. A loop at an old slot holds up other such reads for up to 4 s.

**Test.** `TestASlowQueryOfAnOldSlotIsAnsweredAndDelaysNoOther`.
