# A lookup waited for a batch that was given up

**Found by** a test of lost batches, on real processes.

**How it showed.** With all chains up, the lookup of an abort in such a batch timed out, and invited a retry. So did that of a commit with one chain down, and `harborline lookup` without a chain.

**Cause.** One chain's word is confirmed by the submission's other chains. Only its header names those, and that was read from the lost batch.

**Fix.** If a loss has followed the place, both clients and the command line first check the log and the registry. For a batch that was given up they end as `outcome_unknown`, with the chain's word and what to do.

**What lost.** An answer. The id is the header's hash, and an outcome does not list its chains. So nothing shows that the chain which speaks is the only one, or one of them at all.
Whoever has the bytes has the header, and gets the proof by sending them again.

**Cost.** One more round trip for such a lookup from before a loss. As in all proofs, a batch that has turned up again is not read. `fetch` with `--slot` still reads it.

**Test.** `TestALookupInAGivenUpBatchEndsAtOnce` in `client`, and "a lookup in a batch that was given up ends at once" in TypeScript. The case `lost-batch-stops-a-chain` checks the command line.
