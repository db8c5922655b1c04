# With a storage node down, a forfeit came before the give-up

**Found by** a test of the operator's tools.

**How it showed.** `chain checkpoint --forfeit` was admitted while one storage node was down. The later give-up named that node as gone, and the chain [needed a second forfeit](forfeit-before-the-give-up.md).

**Cause.** The search counted a silent node as having its shards. That is the careful side for a give-up, and the careless one for a forfeit.

**Fix.** For a forfeit, silent nodes count as gone. It is also refused if too few of a group in use answer to rebuild any batch.
`--new-results` has the same limit and had no guard at all, so it now gets this one.

**Options that lost.** Refusing at any silence would let one dead node block a chain's last resort.

**Cost.** A second search if a node is silent. The command must reach storage's own ports.

**Tests.** `TestAForfeitIsRefusedIfSilentStorageNodesMayHideALoss` in `internal/tools/cli`, and the case `forfeit-after-a-lost-vote` of `scripts/recovery`.
