# A call that had committed through another client still stopped its signer

**Found by** a test of the clients on processes, with no fault.

**How it showed.** In Go, a call timed out on one `Client`, and its stored bytes committed through a second. The first then refused the signer's plain calls as `out_of_order`, until a minute past that call's expiry.

**Cause.** The outcome freed the signer's series, which belongs to the process, so later calls took another lane. But each client has its own strays, and the first still held that call.

**Fix.** A submission and its copies already share a `stake`. An outcome or a proven expiry marks that as ended, and a stray with such a stake precedes nothing.
An id runs at most once, so this is the same proof on which a client drops its own strays.

**Cost.** A pointer for each signer of a stray.

**Later.** Copies shared no stake if this process had not given out their position. [The rebuilt order](../order-as-one-state-machine.md) has no stakes: a key follows any call that was given up, so it need not learn of the commit.

**Tests.** `TestACallThatHasCommittedThroughAnotherClientHoldsUpNoOther` and `TestForeignBytesThatHaveCommittedThroughAnotherClientHoldUpNoOther`.
