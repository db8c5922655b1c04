# `Refused` was set for a payment that had committed

**Found by** a test of the clients.

**How it showed.** `Prepare` of a repeatable draft that had already paid, a `Lookup` through a closed client, a submission on
a chain that a second client had not learnt, and one whose `Draft` had been built and sent elsewhere, all said that signing
anew was safe.

**Cause.** Every check of input used one constructor, which set the flag.

**Fix.** That constructor is gone. `fate.go` and `fate.ts` alone set the flag: from the submission's own state, from a draft
that cannot have had an id before, or from a proof. `Draft` and `toDraft` count as leaving the process. A gateway's refusal
cannot carry one of the client's own codes.

**Rejected.** Clearing the flag at the four places: the next check of input would set it again.

**Cost.** A program that shows `Draft()` before it sends gets `Declined` where it got `Refused`. Errors of reads no longer
have the flag, which meant nothing there.

**Tests.** `TestOnlyASubmissionsOwnCallSaysRefused`, and its twin in `once.test.ts`.
