# A stored bundle whose other chain was down held up payments, and aborted them

**Found by** a test of the clients on real processes. After a restart and a resend of a bundle that timed out, 100 payments on its healthy chain waited for 7 to 10 s, and all aborted as `overtaken`, in both languages. (The figures are that test's.)

**Cause.** The lookup of [stored bytes](restart-pays-in-its-old-lane.md) asked the chains in turn, and gave one answer for all. A chain that was down made that a late "absent", and the healthy chain's proof was thrown away. The tests of that lookup had only one chain.

**Fix.** The chains are asked at once, and the book takes each answer as it comes. A proof settles the id on that chain alone. Any other answer ends the doubt of that line alone, so its key follows the stored call. In TypeScript each chain has its own turns for these lookups.

| option | why not |
|---|---|
| let one chain's proof settle the whole bundle | One chain's word proves nothing of another |
| end the doubt of all lines at the first "not found" | It could come before another chain's proof, and send that line into the old lane |

**What remains.** If the lookup fails on the payments' own chain, they follow into the old lane as before.

**Cost.** The same lookups, except that a "not found" no longer spares the rest.

**Tests.** `TestAStoredBundleHoldsUpNoLineWhileItsOtherChainIsDown` and its TypeScript twin. Three of the four cases of each failed before the fix. The fourth guards against a wait that asking at once could have added.
