# Logs from a receipt's block failed at a server that lagged

**Found by** a test of two EVM servers, one of them paused for a moment. `eth_getLogs` from the receipt's block up to `latest` answered "invalid block range params".

**Cause.** Only the range's end was compared with the head. A start past the head looked like a reversed range, for which the server does not catch up.

**Fix.** Either end past the head is a block that the server lacks.

**Cost.** A poll from the next block on waits for one round of catching up before its error, which now says that the range is beyond the head.

**Test.** `TestEveryReadThatNamesAReceiptsBlockWaitsForIt` also tries nine other methods, which were right.
