# A thawed EVM server served old state as `latest`

**Found by** a test of EVM servers. After a pause of 18 s, 59 and 118 of 240 reads on open sockets lacked a payment that had had its receipt before (that test's figures).

**Cause.** A call asked only whether the door was shut. The goroutine that shuts it woke at the same moment as the calls. It also began each opening with a proof of "now", whatever the last lap had shown.

**Fix.** `presence` keeps the time of its last proof, and each call compares that with the clock. The age is the larger by the monotonic and the wall clock, since the first stands still while a machine sleeps.

**Cost.** Two readings of the clock for each call. A clock that is set ahead by 15 s shuts the door for one lap.

**Test.** `TestAnOpenDoorRefusesOnceItsProofIsOld`. No test covers the sleep of a machine.
