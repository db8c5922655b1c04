# `exit` returned no deposit through an ordinary provider

**Found by** a test of the port behind a proxy with providers' habits.

**How it showed.** A node that gave logs for 500 blocks at a time, or whose oldest blocks had expired, failed each run. Wardens and `waitForWithdrawal` had the first fault too.

**Cause.** Each question asked for up to 1,000 blocks, and `exit` began at the contract's first block.

**Fix.** Any failure halves the range, and in Go it grows back after eight answers. `exit` reads backwards, and stops at the first entry that the statement counts. `waitForWithdrawal` also outlasts an outage.

**Options that lost.** Reading the limit from the error: each provider words it differently, and some limit logs or bytes.

**Tests.** `TestEntriesAreReadThroughALimitOnRanges` and `TestDepositsGoBackThroughANodeWithFewLogs` in `evm/cmd/harborline-port`, and the wait in `evm/tools/deposits.js`.
