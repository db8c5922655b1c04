# One chain's refusal made `harborline account` revoke nowhere

**Found by** a test of accounts. The signer's pass for one chain was used up, or one chain's limit on a leg was too low for a bundle of
eight. `account replace` exited with 9, and the old key went on paying on every other chain.

**Cause.** The command went on chain by chain only after a retryable abort. Any other failure ended it, also for later groups of eight.

**Fix.** After any failure of a bundle each of its chains gets a transaction, and those that fail are listed as left out. Chains that
the user has named still change all or none if the change revokes nothing, or if a chain itself rejects it. Teaching the dry run about
passes and limits would have covered two refusals of many. The cost is one submission for each chain, in turn.

**Test.** `refusedRevocationSteps` in `TestCommandsOnALocalNetwork`.
