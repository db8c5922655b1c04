# A transaction passed its sender's bundle in the gateway

**Found by** a test of the fix that keeps a sender's legs in order, on processes. On one stream Ann sent a bundle that set 10, and then a
transaction that set 20. The key ended at 10.

**Cause.** A bundle that may hold a hot key left its sender's line for the queue of that chain. What came after it was admitted at once.

**Fix.** While a bundle is in that queue, its senders' lines stay closed, but for bundles that join the same queue behind it.

| option | why it lost |
|---|---|
| a second set of lines after the queue | it needs its own bound, and a burst that it let go at once would skip the limit on a sender's first flight |
| keep all later submissions in the line | a flood of such bundles would be refused by another rule and with another code, and the pace would not see that more wait |
| let transactions on the contended chain pass, as the chain does | they would overtake bundles that wait for nothing there |

**Cost.** A sender's submissions wait behind each such bundle of hers, which waits for up to a second. If she goes on sending through a long wait she is told `sender_overload`.

Other ways past an earlier submission have [their own file](call-passes-a-parked-or-large-one.md).

**Tests.** `TestATransactionDoesNotPassItsSendersBundleForAHotKey`.
