# A dry run misjudges an open amount

**Found by** a reading of package `app`.

**How it showed.** For a leg that does not know an amount, a dry run on a full chain succeeded where the real leg gets `state_full`. At a value of 0 it showed a payment's event that the commit lacks.

**Cause.** It left each counter at the least that it could be, which may be no key at all. And `EmitUnlessZero` ignored the supposed value.

**Fix.** A dry run ends with its counters at the most, and the event goes by the value. A real leg supposes the maximum, so no result changes. A dry run still measures events with the supposed value's digits, so one within a few bytes of the limit can pass only there.

**Cost.** None.

**Test.** `TestADryRunNeedsRoomForTheMostOfAnOpenAmount` and `TestADryRunShowsNoEventForAnOpenAmountOfNothing` in `internal/executor/resolve`.
