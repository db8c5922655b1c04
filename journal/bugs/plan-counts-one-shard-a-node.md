# A plan dropped a block that one storage node held whole

**Found by** a test of the fixes to restores, on real processes.

**How it showed.** One machine of four survived under load. The plan called the last block's batch lost, and undid its confirmed payments.

**Cause.** It counted one shard for each node, though those in a group of 4 or 7 keep two.

**Fix.** One function counts the shards, for notarized blocks and for debts. A plan also ended where a chain was stuck though silent nodes might have the batch. It now only offers that end.

**Options that lost.** Asking each node for its shards, as `loss` does, needs the batch's sections, which a debt does not name.

**Cost.** A batch that an earlier release stored has one shard a node. A plan may keep it though it is lost, and it must then be given up.

**Tests.** `TestAPlanCountsBothShardsOfANodeInASmallGroup` and `TestAPlanKeepsBatchesThatSilentStorageNodesMayHave` in `internal/tools/recovery`.
