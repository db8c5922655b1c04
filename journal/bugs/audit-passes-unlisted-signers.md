# `audit` and the guard on replacements did not read the signers that later blocks list

**Found by** reading the audit and the guard.

**How it showed.** From version 6 of the rules, a batch that was proposed on a hint has no signers in its slot. The audit passed it, and only counted it. The guard counted every node as its signer, so a dead node
never counted as gone while work went on, and its move needed a quorum of fit nodes where fewer should do.

**Cause.** The signers come in a later block's body. Both work through gateways, which had only slices.

**Fix.** A gateway can ask the sequencers for blocks, and `Fetch` passes them on. One proof covers an answer, since each block names its parent. Checking each would have let any caller spend 2,000 signatures' time.
The audit reads on from each hinted batch until it finds the list, and holds that to the quorum. The guard reads the blocks while its change waits.

**What no fix can give.** No rule demands a list, since a crash of all sequencers may take the certificate with it. The audit still counts such batches, as it does when a gateway or the sequencers give no blocks.
The guard counts every node as a signer until it has read one list.

**Cost.** An audit also reads the blocks. A gateway reads up to 32 answers of 256 KiB at once for its callers.

**Tests.** `TestAnAuditChecksTheSignersOfEveryBatch`, `TestTheGuardGoesByTheSignersThatLaterBlocksList` and `TestAGatewayGivesOnlyTrueBlocks`.

**What the fix broke.** A test of the upgrade found that `audit` stood for 30 s in each window of slots beside sequencers of 0.6.0, which drop a gateway's question for blocks.
Until the switch to version 7, a gateway now says at once that it has none, and the audit counts those batches as before. `TestBeforeVersion7AGatewaySaysAtOnceThatItHasNoBlocks` shows it.
