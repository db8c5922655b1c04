# `audit` passes a batch whose signers it has not seen

**Found by** reading the audit. It is still open.

**How it shows.** From version 6 of the rules, a batch that was proposed on a hint has no signers in its slot. The audit passed it like any other, and said nothing. It does rebuild the batch's data.

**Cause.** The signers come in a later block's body. An audit works through gateways, which have only slices.

**What was done.** The report counts such batches, as `batches_without_signers`, and the command says what they rest on. That makes the answer true, and does not add the check.

**What a fix needs.** Sequencers would have to serve bodies to strangers, or gateways to relay them. That is a new message and a new load to bound. Even then some batches would have no list, since no rule demands one: a crash of all sequencers may take the certificate with it.
And a list has no signatures, so the check would still rest on the quorum that finalized it, as the batch's own slot does.

**Tests.** `TestAnAuditCountsTheBatchesWhoseSignersItHasNotSeen` in `tools/audit`. `TestAnAuditChecksTheSignersOfEveryBatch` is expected to fail.
