# A storage node on a copy of its first folder was ready while a lying gateway hid its receipt

**Found by** the work on [an old disk's hidden receipts](old-disk-hides-a-receipt.md), which left it open.

**How it showed.** In simulated time, a node that had had its seat for under 500 slots signed for a batch that its gateway told nobody of. Set back to its folder as it was
created, it was ready at once. Repeated from node to node, that certifies a batch of which too few shards exist.

**Cause.** A first start waits for no old receipts, and the node took its disk's word that this was one. No disk can show that, and only the liar knew better.

**Fix** (`internal/storage/first.go`). The peers know.

- `Holdings` has the sender's key and a number for its start. A node remembers the first number that it hears of each key.
- While its seat is so new that a later start could pass for the first, a node gives no receipt until a quorum has heard of it. That holds on a used disk too.
- A start is the first if 7 of the 11 peers say that they have run since the key got the seat, and have heard of no other. One of them is honest and of that quorum.
  Otherwise the node waits out its receipts, as after any start.

| rejected | why |
|---|---|
| waiting at every first start | a new network or seat would be ready 9 s later |
| one peer's word that it knows another start (reasoned) | it may be down, or have restarted |
| messages of their own | we built that. `Holdings` already passes at that moment, and is asked for until it is answered |
| not signing, as a node that catches up | we built that. Such a node refuses batches, and is not fit, so a new group could not say how many of its nodes ran |

**Cost.** About 50 bytes in `Holdings`, within version 3 of the links. For the first 531 slots of its key, a node that starts signs one round trip later, or up to a tick after the last
node of a quorum has started. A first start is ready only after 9 s if too many of its peers have restarted since it got the seat, or joined later.

**Tests.** `TestAFirstFolderThatLacksOnlyAHiddenBatchIsNotReadyInANewNetwork`, and `internal/storage/first_test.go`. The tests of the archive set their nodes back to first folders
to give them archives, and wanted them ready at once, which is this bug. The two starts now have one number, which keeps their limits and schedules.
Giving the archives before the first start shifts the schedule, and `TestAnEmptyNodeIsRestoredFromCopiesOfItsSegments` then misses its 3 s by a hair: it has no slot to spare.

**What the fix let in,** as a test of storage showed. A node that held back its receipts could be ready. A new group whose nodes could not reach each other was, so `use-groups`
was admitted, and nothing was saved for 47 s with slots of 100 ms. Such a node is now not ready. `TestANodeThatHoldsBackItsReceiptsIsNotReady` shows it.
That in turn failed `TestGatewaysMoveToAnAddedGroupOnlyOnceItRuns`: with four of seven new nodes running, the refusal named all seven as down. So `Fitness` says when a node lacks only its peers' word,
and the refusal names those that are down, or else those that are out of touch.
