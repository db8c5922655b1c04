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

No rule for the returning node can help, since the batch is lost at the moment of the wipe. "Saved" would have to wait for all four receipts, and then one dead node would stop the group.
Such groups now [keep second shards](liar-and-an-emptied-node.md).
