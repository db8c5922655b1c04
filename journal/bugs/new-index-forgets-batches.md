# A new index forgot batches, and the node was ready

**Found by** a test of the operator's tools. A storage node lost its index, and its archive or catalog before the new index had read the log.

**How it showed.** The node was ready and counted, but had neither a location nor a debt for some batches. With 2 of 4 nodes up, `audit` could not read 2 to over 20
of them, in 4 of 6 tries (that test's figures).

**Cause.** An update of the index read locations from the store, which does not show its own writes. One round claimed a record for its ordered batch, and then took the news
that the record was unreadable. It still saw an unclaimed record, and so deleted it without a debt.

**Fix.** An update keeps the locations that it has changed, as it did debts and usages, and all its users read through that. The pass over the whole index for damage of unknown
content still sees only the store. It is the first change of its update in both places. No other package reads and writes in one batch of a `kv.Store`.

**A wrong guess.** We thought that a sweep could pass over unclaimed records in the same way. A test with another node's files in the archive passed without any change, so the sweep is as it was.

**Cost.** A map entry for each batch of a round. An index that has forgotten batches must be removed again; no release deleted unclaimed records there.

**Test.** `TestARecordThatIsClaimedAndFoundUnreadableInOneRoundIsOwed`.
