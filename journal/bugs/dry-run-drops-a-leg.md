# A dry run in TypeScript took a leg that it could not decode for one that passed

**Found by** a test of the clients, with an event that has a rate of 18 decimals. `prepare` refused a valid bundle as `would_abort`, and
`try` passed one that must abort.

**Cause.** It came with the fix that stopped numbers from being rounded: JSON with such a number stays bytes. A dry run's answer has the leg's
result and events inside it, so the whole answer stayed bytes, and a cast made a leg of them with no code, no messages and no holds.

**Fix.** Such an answer is taken apart before any number is read. Only the result or event that has the number stays bytes, as in an outcome.
An answer that is no object is refused as `malformed`.

**Tests.** The last two of `clients/typescript/test/draft.test.ts`.
