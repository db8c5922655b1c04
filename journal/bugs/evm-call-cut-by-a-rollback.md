# A call that an EVM server's rollback cut short looked like a refusal

**Found by** a test of the EVM server across a recovery. An `eth_sendRawTransaction` that was in flight got error -32000, "context canceled". Wallets take that code for a refusal, though the transaction may still commit.

**Cause.** A rollback closes the server's methods, and each open call passed on its context's error.

**Fix.** Any call that fails once the methods are closing gets error -32005, which says to send the same request again.

**Rejected.** Running the call again after the rollback: catching up can take longer than a caller waits.

**Cost.** None.

**Test.** `TestACallThatCloseCutsShortIsToBeSentAgain`.
