# A scheduled call could be taken back after its time

**Found by** reading the limits on a slot's scheduled calls beside the manual, and then on the processes of `harborline up`.

**How it showed.** A payment was scheduled, and `Unschedule` came 4 to 9 ms after its time. With nothing else due the payment was made, in 3 runs of 3.
With 1,000 other calls due just before, it was never made, in 3 of 3. Anyone who can have calls scheduled could bring that about.

**Cause.** Only starting a call took it out of reach of its name. One that waited for its turn, or for a hold, was still an ordinary key.

**Fix.** `Schedule` and `Unschedule` read what the name has. If that is overdue by the running call's time, they move it to a name of its own.

**Rejected.** Deciding this as the write becomes final: a stacked call does not keep the time at which it ran, so one that was in time could have
been too late. Counting a call as overdue at its very time: calls of one slot that each schedule one name for "now" would no longer replace each other.

**Tests.** `TestAnOverdueCallIsMadeWhateverHappensToItsName`. `TestScheduledCallsUnderFaults` had let an overdue call go either way, and now requires it.
