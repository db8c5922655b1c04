# TypeScript ran a further call on another chain than it named

**Found by** a test of the client libraries. A typed module's `call()` has a `chain`. As a further call of another chain's leg it
compiled, passed the dry run, and paid 700 in cash where the draft said points. A further call's own `then` was dropped.

**Cause.** Building kept the fields that it knew, and said nothing of the others. TypeScript reports further fields only in literals.

**Fix.** `checkFields` refuses any field of a draft, leg or call that would not be signed. A further call may repeat its leg's chain,
signer and account. Stricter types alone would not have helped JavaScript. The cost is that a program cannot keep its own notes in a draft.

**Tests.** The last two of `draft.test.ts`.
