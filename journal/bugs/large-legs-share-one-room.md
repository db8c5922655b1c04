# One caller's large legs delayed all others'

**Found by** a test of [tickets](../tickets.md).

**How it showed.** Beside a flood of large legs by 200 signers of one caller, another caller's large legs on counters waited 368 ms, in simulated time.

**Cause.** Legs with unknown keys share one room, and keys are free, so the room for each signer did not keep a caller from taking all of it.

**Fix.** A caller holds no more of that room than stays free. The wait is now 58 to 75 ms, on six seeds.

**What lost.** A whole room for each caller would let many callers overfill a hot key. Dry runs of any size need a new message, and would send a flood's bytes to an executor outside all quotas. Both were reasoned.

**Cost.** A lone caller has half as many such legs in flight. That includes legs whose dry run fails.

**Test.** `TestManySignersLargeLegsDelayNoOtherCallers`.
