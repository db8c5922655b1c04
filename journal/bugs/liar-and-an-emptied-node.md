# Emptying a storage node beside a liar lost a saved batch

**Found by** the simulator, which emptied nodes in turn under traffic: [13 of 240 seeds failed](old-disk-passes-for-a-node-that-was-down.md).

**How it showed.** In a group of four, a certificate had the liar, which kept nothing, and two honest nodes. One of those was emptied before the fourth had rebuilt its shard. That left one shard of the two that are needed.

**Cause.** In a group of 3f + 1, a certificate with f liars has exactly the f + 1 honest shards that rebuild its batch.

**Fix.** In groups of four and seven, each node also keeps the next node's shard, and signs only for both. Any f nodes then have f + 1 shards. The coding and the certificate are as before, so the log and the clients see no change.
Repairs keep both too. A reader asks for second shards only once the first ones have not been enough.

The last holder of a batch may now have enough of it, or only the one shard of an earlier release. So `loss show` asks that node which shards it can read.

| option that lost | why |
|---|---|
| The gateway goes on sending to the fourth node | In the traced seeds the gateway lied too, and the wipe can come at once |
| A node drains when it is stopped | A lost disk gives no notice, and the liar could hold a stop up for good |
| A coding in which one shard is enough | It costs as much, and an installed `audit` takes the quorum from the coding |
| Read both shards from half as many nodes | We built it. Each late answer then cost a whole section more, and an executor on a thin line never caught up |
| Second shards only until all nodes have theirs | In memory a restart loses them. On the disk, every segment would be written twice |

**Cost.** A group of four stores, and is sent, 4 times a batch's bytes in place of 2, and a group of seven 4.7 in place of 2.3. Their small sections keep their proofs.
Other sizes pay nothing. `Store` may have twice the shards, and `AskShards` has a new field and is also a question.

**Left.** Batches of earlier releases keep one shard a node. Groups of 10, 13 and so on bear f faults in all, which is at least three. Second shards there would double the load of the default group when it gets one more node.

**Tests.** `TestEmptyingANodeBesideALiarOfFourLosesNoSavedBatch` in `internal/gateway`; `TestStorageNodesThatAreEmptiedInTurnLoseNothing`, again under traffic; `internal/protocol/dispersal/second_test.go`;
`TestTheLastHolderOfFourSavesABatchOnlyWithTwoShards`.

With only groups at their bound, under traffic, all of 240 seeds pass. Without second shards, one of the first 60 fails.
