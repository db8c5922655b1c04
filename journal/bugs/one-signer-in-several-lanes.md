# A signer's calls were in several lanes, and had no order

**Found by** a test of the promises, and by a review of the manual's caveats. A gateway froze with a call that granted a session key. The call that
removed the key committed, then the grant did, and the removed key spent. Any of these was enough:

- the user dismissed one prompt between the two calls;
- the program took the bytes of only one of them;
- the program sent copies that it had parsed from the stored bytes;
- on the command line, the later one was a bundle whose first leg had another signer.

**Cause.** Clients had three sources of positions. Calls that were signed early borrowed a lane, and only sending gave it back. Commands used
their first signer's lane for all.

**Fix.** A signer's open calls form one series in one lane, however they are signed (`order.go`, `order.ts`). As a call leaves, the client checks that
its position overtakes all that the series has sent to its chains. If not, it signs the same id again. Where it cannot sign, it ends with `out_of_order`, and the
same submission takes a new signature. A parsed copy counts as its original, if this process gave out its position. A command takes a lane for each signer.

| rejected | why |
|---|---|
| Give the lane back when signing fails | Nobody tells the client that a challenge will not be answered |
| Equal numbers for all open prompts | Those have no order among them |
| A lane for each prompt, and a wait for the outcomes of other lanes | One call that was given up stops its signer until it expires |

[A later fix](early-positions-fail-payments.md) confines the one lane, and most of what follows, to signers with a call that was given up.

**Cost.** Outside signatures must be sent in the order in which they were asked for, or be made again. Bytes that are taken while their signer has open calls can be overtaken,
unless they are marked `ForOthers`. The bytes that are sent can have another position than those that were stored. A client keeps some hundred bytes for each signer
with a call that has no outcome, until ten minutes past its expiry.

**Not covered,** until [a later fix](calls-outside-the-order.md). A client cannot order what it can neither sign nor ask for: another process's bytes, and outside signatures of a submission whose id was known elsewhere first.
Parsed bytes are never refused, since they may be a resend. So copies of bytes that were all taken before the first was sent have no order, unless they are signed again.
Commands that run at once have no order, and nor have calls that are open at once through a TypeScript program's own transport.

**Tests.** `client/order_test.go`, and the end of `line.test.ts`, which draws the same seeded cases. `TestACallThatWasGivenUpDoesNotRunAfterTheNextCommand`.
