# After a change of its key, a storage node fetched and archived its past again

**Found by** a review of storage.

**How it showed.** After `member new-key`, a node made a new index. It rebuilt all 159 of its archived batches from its peers, though its archive had them.

**Cause.** A node trusts nothing that an earlier key of its seat has archived, since that holder may have been replaced for lying. It could not tell its own earlier key from another holder's.

**Fix.** A node with an archive lists the keys that have run on its disk in the file `keys-held`. It takes up their pages, and the records of their slots.

**Option that lost.** A list beside `node.key` would outlast the data. But emptying a node is how an operator makes it distrust what a stolen key may have archived.

**Cost.** One small file. A key that was changed under an earlier release is not listed, so such a node still rebuilds once.

**Tests.** `internal/storage/keys_test.go`.
