# TypeScript's `save` gave up its proof after one failed read

**Found by** a test of the proof that a submission is saved. If the gateways shed the read of its batch for more than three seconds, `save` waited for the outcome, which a stopped chain does not give.

**Cause.** A gateway says "saved" once, and the client checked that once. The Go client tries again.

**Fix.** It tries again with a backoff, until the gateway has further news or the attempt ends. All receipts wait together, so those of one batch still share a read.

**Rejected.** Retrying without listening to the gateway would hold up an outcome that needs no read of the log.

**Cost.** More reads while the log cannot be read, falling to one a second for each batch.

**Test.** "a receipt is checked again once the log can be read" in `endings.test.ts`.
