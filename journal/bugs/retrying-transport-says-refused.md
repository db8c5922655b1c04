# TypeScript said `refused` of a payment that a retrying transport had sent

**Found by** a test of the TypeScript client. A proxy passed a submission on and went down. The program's own transport tried again, and its connection was refused.
The client said that signing anew was safe, though the payment had committed.

**Cause.** Any `ECONNREFUSED` counted as proof that nothing had left the process.

**Fix.** It counts only for the call that comes before the submission is handed to the transport. Trusting the default transport would not do, since a program can wrap it.
The cost is that a submission which finds such a gateway newly dead is pursued until its timeout.

**Test.** The last of `once.test.ts`.
