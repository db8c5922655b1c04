# A lowered quota was ignored for many seconds when slots were slow

**Found by** a review of storage, on real processes.

**How it showed.** With slots of 50 ms, a chain lowered to 20 kB/s committed 200 kB/s for 17 s (the reviewer's figures).

**Cause.** A gateway works out when a batch was sealed from its last slot. [Another fix](gateway-hides-a-receipt.md) made that `GrantedLife` ahead, but admission still
subtracted `BatchLife`, which is longer with slow slots. So new batches looked older than the change, and were charged at the old quota.

**Fix.** Admission subtracts `GrantedLife`. The sequencers' rule keeps `BatchLife`, so gateways still never charge less than they do. It costs nothing.

**Test.** `TestALoweredQuotaCountsForBatchesSealedAfterItAtAnySlotLength`.
