# A storage node whose archive was gone stayed ready

**Found by** a review of [readiness with an empty archive](ready-with-an-empty-archive.md).

**How it showed.** An operator who moved archives one node at a time, and went by `/readyz`, was told nothing of a node whose archive never answered again.

**Cause.** Silence was taken for an outage, and the archive for whole.

**Fix.** A node is ready only while its archive is vouched for, or while its index has no batch there. It signs and serves as before, so the network goes on,
and it is ready again when the archive answers. An archive that is gone for good is replaced by an empty one, and the node then rebuilds.

**What lost.** Rebuilding from peers after a long silence: nodes that share an archive would all fill their disks during one outage.

**Cost.** From 20 s into an outage of a shared archive, its storage nodes are not ready, and a rolling restart waits. Two tests required readiness during an outage,
which is this bug. `TestABadArchiveCostsOnlyTime` requires signing within the same second. `TestANetworkOnAFolder` and its twin on a bucket stop another storage node, so that
every payment needs the receipt of the restarted one.

**Tests.** `TestANodeWhoseArchiveNeverAnswersAgainIsNotReady` in `internal/storage`.
