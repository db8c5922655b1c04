# Followers of a suspended chain never got its last outcomes

**Found by** a test of the gateway.

**How it showed.** The last 15 to 30 payments before a suspension never reached `Events`, and there was no error (the test's figures).

**Cause.** A gateway asks for spans only up to a chain's oldest unreported work, so as not to wait for its backlog. A suspended
chain's reports are kept out of the log, so that point never moved.

**Fix.** A suspended chain's lag is ignored, as it is for reads. Polls for outcomes had the same mistake, which made them four times rarer.

**Cost.** None.

**Test.** `TestFollowersOfASuspendedChainGetItsLastOutcomes`.
