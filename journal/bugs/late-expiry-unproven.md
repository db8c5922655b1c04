# A late resend had no ending while a chain was down

**Found by** a test of the known gaps.

**How it showed.** A declined bundle expired, and one of its chains was busy for two lifetimes and then went down. The resend
ended in `timeout`, so its sender could not know that signing anew was safe.

**Cause.** The proof was read backwards from the present, and given up after two lifetimes of slices.

**Fix.** A binary search over the slots' times finds where the expiry passed, and the proof ends a deadline after that. Clients
read no more than the period of validity, however late they ask. The searches use round slot numbers, so they share questions.

**Rejected.** A higher limit, which makes the gateway and each client read all the time since.

**Cost.** About one overview for each doubling of the log's length, only for an expiry that is over two deadlines old.

**Test.** `TestTheProofOfAnExpiryEndsSoonAfterItHoweverLateItIsAskedFor`.
