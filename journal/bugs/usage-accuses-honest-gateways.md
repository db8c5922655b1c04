# `usage` said that honest gateways lie

**Found by** a test of accounts and passes. An owner named sponsors while strangers' calls waited in the gateways. 191 were stored without a pass after the change.

**Cause.** A gateway judged a submission once, on arrival. It could then wait in a queue, be parked, or sit in an open batch.

**Fix.** If the registry has changed, the gateway judges it again wherever it enters a batch, and it sifts its open batches at each change. A leg whose pass
has only now come to matter is told to try again, which has the pass verified and charged.

**Rejected.** More slack in `usage`: a parked submission can wait for minutes, and a liar would get the same slack.

**Cost.** Each waiting submission is decoded once more after a change.

**Test.** `TestWhatWaitsAsAChainGetsSponsorsIsHeldToThem`.
