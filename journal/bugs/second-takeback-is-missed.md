# A follower missed the second of two takebacks

**Found by** a test of the fix for [results that were taken back](taken-back-results-still-verify.md). `loss give-up` took back a chain's last slots, and
`chain checkpoint --new-results` then took back earlier ones. Indexers in Go and TypeScript got one `rolled_back`, and kept 223 void commits for good.

**Cause.** The first rollback's cursor did not say how old the rows before it were, so it passed for a new follower's. The chain gave no span between the two changes,
so the followers still held it. The cursor of a recovery's rollback had the same gap.

**Fix.** A rollback's cursor keeps the slot that the former one had seen. Clients, gateways and observers all go by `RollbackOn`. The SQL indexer also goes by
its observer's list of redos, so it had no such gap.
A gateway checked a cursor only as a watch began, so a follower that does not check for itself was carried past a takeback. The gateway now ends that chain's open watches.

**Rejected.** Keeping the slot as SEEN: after a recovery its block is not known, and gateways of 0.4.0 would say `other_log`. So it stands in BLOCK, which they ignore while SEEN is 0.
Judging by the position alone would roll back a new follower that starts among the slots that were run again.

**Cost.** A chain's followers watch again after each takeback.

**Clients of 0.4.0** take no gateway's word for a rollback and cannot work this one out, so they stop with `unverified` until they are upgraded or given the new cursor.
Serving them anyway was rejected: with nodes of 0.4.0, the same indexers went on in silence and kept 140 to 230 void commits.

**Tests.** `TestTheCursorOfARollbackIsRolledBackByADeeperTakeback`, its twin in `takeback.test.ts`, and `TestATakebackEndsAnOpenWatch`.
