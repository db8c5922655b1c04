# A node with a rotten `owner.json` did not start

**Found by** a test of storage, which spoiled files at random.

**How it showed.** The start failed with a parser's message and no remedy, though the node mends all its other files.

**Cause.** Only a missing or empty file was made again.

**Fix.** So is one that is not JSON. If it cannot be read, or its fields do not parse, the error says that it may be deleted.

**What lost.** Making it again whatever it says: a flipped bit that leaves another valid name cannot be told from another node's data, which the file is there to refuse.

**Cost.** Another node's data with such a file is not refused. A storage node still counts none of those shards as its own.

**Test.** `TestAFolderThatIsNotTheNodesOwnIsRefused`.
