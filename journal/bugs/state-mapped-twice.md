# Under `LimitDATA` an executor ran out of memory at half of its limit

**Found by** a test of what the code assumes of its platform.

**How it showed.** It died with 2.9 GiB resident and 5.6 GiB mapped (figures from that test).

**Cause.** Each huge page of 2 MiB was cut from a mapping of 4 MiB, and the limit counts what is mapped.

**Fix.** The two ends are unmapped.

**What lost.** Counting the whole mapping would halve the state that fits.

**Cost.** Up to two more system calls for each 2 MiB.

**Test.** `TestAHugePageMapsNoMoreThanItsSize`.
