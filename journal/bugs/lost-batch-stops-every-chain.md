# One lost batch stopped every chain for good

**Found by** tests of storage, at the end of each run that lost a batch.

**Cause.** A node did not sign while it lacked a batch that it had signed for. A batch has a quorum of signers, so a lost one left no quorum.

**Fix.** A node whose rebuild has gained nothing for 5 s, while it hears a quorum of its group and none can serve what it lacks, signs again and goes on trying.
Its new receipts are as true as any. It stays unready and uncounted, and its lost batches stay in its metrics. Only the chains of those batches wait.

**What lost.** Signing as soon as a section is unserved: a successor that is cut off from its peers would sign with nothing rebuilt. Dropping the debt: an old disk
or an archive may still bring the batch back.

**Cost.** A node may sign before it has rebuilt while its peers' archives are down. While a batch is lost, gateways refuse to replace a storage node of that group, since too few are fit.

**Test.** `TestABatchThatIsLostDoesNotStopItsSigners` in `internal/storage`.
