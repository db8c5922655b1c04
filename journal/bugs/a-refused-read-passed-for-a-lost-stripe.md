# A refused read passed for a lost stripe

**Found by** a test of storage, on 12 processes whose buckets answered 20 to 60% of the reads of stripes with status 503. `loss show` listed about 800 batches as lost, and `loss give-up` was admitted,
though every stripe was whole. After 20 s of refusals all nodes had also given up sound packs for good, and kept 210 MiB of shards for 60 MB of payments. Those figures are that test's.

**Cause.** Six overlapping sets and a flag said whether a stripe was held, and a loss was inferred: "I could not read it, and then could not get chunks from the others". Six such words broke a pack, and nothing took that back.
One refused sample made a node unready, and two had it write a sound stripe again and check all its history. `disklog` had learnt all this for segments.

**Fix.**

- `disklog.AnswerOf` sorts a read into sound, missing, wrong and unavailable, for segments and stripes. A stripe has one state (`packing/states.go`), and a refusal changes none.
- A reading goes on where a refusal has stopped it. Before, a stripe of 57 MB needed 16 answers in a row to be read back, which at 35% of refusals is one try in 1,000 (by arithmetic).
- A file that is refused 24 times, each time just before a like read is answered, is `unreadable`. The node writes it again, which mends a bad sector. It does not tell its group, since a class that needs a restore looks the same.
- A broken pack counts again once as many members hold it as its certificate needed.
- The search for lost batches, and a recovery, took a node's list of stripes as complete. That of 0.6.0 is not, nor is it if the bucket refuses lists. A node now says `AllStriped`, and any other is asked to read.
- Under Intelligent-Tiering each list made a node unready, and each probe moved a stripe to the dearest tier. Both now peek.

**Tests.** `packing/refusal_test.go`, and `TestTheSilenceOfAnEarlierReleaseLosesNoBatch`. The simulator's archives now also refuse calls at random.

**Options that lost.** To count a pack again at 7 holders would let its shards go with no margin. To take a sample's word for "holds" could lose data: six stripes rot in one row, the nodes restart and forget, their samples pass, and the last shards go.
So a node reads such a stripe whole first. To retry inside the bucket's client would hold a call for minutes, and would not serve folders.

**Cost.** After each start a node reads whole the stripes of its broken packs, and of packs beside a give-up.
A pack that too many archives refuse for good cannot be given up until the operator removes those files. Beside nodes of 0.6.0, a pack that is truly lost may stay "cannot be told yet" until they are upgraded.

**What misled.** After the first change that followed 0.6.0, both scripts on processes passed, once each. The simulated test still had a node call a sound stripe lost.
My first test of the forgotten rot passed with its bug planted, since a whole read ended before the node spoke. Its archives now refuse long reads.
The recovery case `packs-broken-beside-new-indexes` relied on a broken pack staying so. It now keeps one node away, so that the pack lacks its margin.
A second look found that it then passes with its own bug planted, which [has been mended](../loosened-checks-of-version-6.md) since.
The first form of the fix tried a refused check again without a word, so `status` no longer named the archive of a node that had started beside a dead one. `TestStatusNamesTheArchiveOfANodeThatIsUnreadyForIt` found that. A node now names its archive while it waits for a refused check.
