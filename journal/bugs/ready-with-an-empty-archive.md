# A storage node was ready with an empty archive

**Found by** a review of the storage fixes, which gave one node after another an empty archive, and waited for `/readyz` between them.

**How it showed.** Each node was ready at once. After three of four, saved payments were lost, and all nodes stayed ready (that review's runs).
The redundancy figure was right.

**Cause.** Only the figure asked whether the archive had been checked. And an archived record that cannot be read becomes a missed debt, so that
signing goes on, while readiness looked only at lost debts.

**Fix.** After a start a node is not ready until it has tried its archive. If it finds a loss, then or later, it is not ready until it has swept, and owes
nothing up to the last slot of a record that it could not read. The index's mark of doubt stays until then, so a restart does not end the wait. Signing is unchanged.
The patrol names a lost segment again whenever it comes by, also after its records are rebuilt. Only the first time counts, or the node would be unready for a moment each minute.

**What lost.** Lost debts for such records: nodes that share an archive which returns wrong bytes would all stop signing. Not being ready while the archive gives no answer,
which was the first attempt: the outage of a shared archive would make every node unready, and `TestANetworkOnAFolder` requires that a node can be restarted during one.

**What remains.** See [the silent archive](ready-with-a-silent-archive.md) and [the sample](archive-was-only-sampled.md).

**Cost.** After a start, readiness waits for up to 64 probes of the archive, or for two of them to fail. It also waits for one pass over the index if a segment was ever dropped.

**Tests.** `TestANodeWithAnEmptiedArchiveSignsButIsNotReadyUntilItHasRebuilt` in `internal/storage`. `TestABadArchiveCostsOnlyTime` had required a node
to be ready a second after a start with an archive that returns wrong bytes. It requires that it signs by then, that it is not ready, and that all are ready once the archives are well.
