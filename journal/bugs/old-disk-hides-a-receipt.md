# A storage node on an old disk was ready while a lying gateway hid its receipt

**Found by** the work on [an emptied node's hidden receipts](gateway-hides-a-receipt.md), which left it open.

**How it showed.** A node signed for a batch that its gateway told nobody of, and was set back to a disk from just before. It was ready at once, and counted. Repeated from
node to node, that certifies a batch of which too few shards exist.

**Cause.** Only a node that knew of a loss waited out its receipts. A disk that lacks no ordered batch shows none.

**Fix.** After every start a node is ready, fit and counted only once all that it may have signed for has expired. It signs and serves as soon as before.

| rejected (reasoned) | why |
|---|---|
| a mark of a clean stop | a copy of the folder has it too |
| peers remember how far the node's log went | they hear that once a second, and not from a node that is cut off |
| a receipt that names the node's start | it needs no wait, but changes the certificate and what every voter checks |
| waiting at a node's first start too | every new network would be ready 9 s later, and each added seat would hold up the next change of members as long. It would let the questions to peers and gateways go |

That left [a folder as it was created](first-folder-hides-a-receipt.md).

**Cost.** A restarted node is ready 562 slots after its start: 9 s by default, and longer while the log is slow. It asks for the full pace meanwhile. So a rolling restart of 12 nodes takes about
two minutes, and `up` on an existing network says that it is ready 9 s later, though it takes work as soon as before.

**Tests.** `TestADiskThatLacksOnlyAHiddenBatchIsNotReady` and `TestAFirstFolderThatLacksOnlyAHiddenBatchIsNotReady`. Six tests required a restarted node to be ready sooner, which is this bug.
Five in `internal/storage` hold its signing to the same limit or a lower one, and its readiness to a tick after its receipts have expired. One in `internal/gateway` first waits out a batch's life.
