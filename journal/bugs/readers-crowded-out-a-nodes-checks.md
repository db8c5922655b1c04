# Readers crowded out a node's checks

**Found by** a test of storage, and one with liars. With buckets that take 100 ms, one audit made all 12 nodes unready. So did one member that asked its peers for chunks of an invented pack.

**Cause.** A node served 512 chunks at once to each member, and its archive takes 256 calls in all. The node took that local refusal for a failed stripe, and the check that followed was refused too.

**Fix.** Readers' chunks wait in a queue (`packing/queue.go`), of which 128 run. The members take turns, and those who want one chunk share a read: in an audit that is all twelve. A refusal no longer changes a stripe's state.

**Test.** `TestAFloodOfQuestionsForChunksDelaysOnlyItsSender`. Without the fix the archive refused 10,171 calls there.

**An option that lost.** To serve only packs that were offered or ordered. A recovery needs those whose certificates are lost, and a liar could flood with real ones. So a liar still costs its peers requests.
