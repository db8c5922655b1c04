# A storage node on an old disk was ready without a batch that it had signed for

**Found by** reading, after the same fault was mended for an emptied disk. It then showed in simulated time, with the batch ordered before the start, long before it, and after it.

**Cause.** A certificate has only 9 of 12 receipts. If an old disk lacks only batches whose certificates leave its receipts out, nothing shows a loss. The node took them for batches that it had missed while it was down,
and those did not keep it from being ready.

**Fix.** After every start but a confirmed first one, a node is ready only once it has every batch that it could have signed for before. `status` says meanwhile that it is getting the past back. The special case for emptied disks is gone.

**Cost.** A node that was down is ready only when it has made up that time, and not while one of those batches cannot be had. It signs as soon as before. Two tests required it to be ready sooner, which is this bug.

## A liar and an emptied node in a group of four

Emptying nodes in turn under traffic, beside one liar of four, failed in 13 of 240 seeds. In each the emptied node never got ready. We traced five of them, and in each a saved batch was lost.

Its certificate had the liar, which kept nothing, and two honest nodes. The third honest node had refused the batch, since a lying gateway sent it a false shard, or since it had not yet seen a recent slot. One of the two
was emptied 0.2 to 1.7 s later, before the third had rebuilt its shard. That left one shard of the two that are needed.

No rule for the returning node can help, since the batch is lost at the moment of the wipe. "Saved" would have to wait for all four receipts, and then one dead node would stop the group. So the test empties such groups only once the traffic has ended.

Three more ways were weighed, and none was built:

| way | why not |
|---|---|
| The gateway goes on sending to the fourth node | In the traced seeds the gateway lied too, and the wipe can come at once |
| A node drains when it is stopped | A lost disk gives no notice, and the liar could hold a stop up for good |
| One shard rebuilds a batch in a group of four | It closes the gap, but doubles what such groups store, and installed clients take the quorum from the coding |

A planned wipe can be made safe with what there is. While the node is stopped, an honest node that lacks a batch counts itself among the lacking. The manual now has the operator ask every other node before the wipe.
`TestTheManualsStepsEmptyANodeBesideALiarOfFourWithoutALoss` follows those steps. A wipe without them still loses the batch.
