# A committed payment's stored bytes ended as "not sent"

**Found by** a test of the clients on real processes. A payment timed out, and so did one resend of its stored bytes. Each further resend then ended as `out_of_order`, "it was not sent: sign it again", though it had committed.

**Causes.**

- Go sends the bytes that first left in place of stored ones with the same id. It dropped those when such a resend was given up, since only the first value knew that the program had others.
- In both clients, the book knows only what its own process has sent lately. Stored bytes behind a given-up call in another lane were refused, also if an earlier run had had them committed.
- Go's swap took the whole bytes, so a pass that the program had renewed was lost.

**Fix.** A call that takes over an earlier one's bytes keeps them, with the newer passes. A call whose positions came in bytes is `Stored`, and the book has its id looked up before it refuses it. If each of its chains proves a place, it cannot run late, so it leaves and gets its outcome. The error says "not sent this time", which is all that a client can know if the lookup fails.

**Cost.** One lookup for each chain before stored bytes are refused.

**Tests.** `TestStoredBytesStayKnownHoweverOftenTheyAreGivenUp`, `TestStoredBytesKeepTheirNewPass`, `TestStoredBytesThatHaveCommittedGetTheirOutcomeBehindACallThatWasGivenUp` with its TypeScript twin, and "stored bytes are looked up before they are refused" in `clients/order.json`.
