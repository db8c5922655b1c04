# A filter's refused poll lost its logs

**Found by** a test of EVM chains.

**How it showed.** Three filters with 48,000 new logs each were polled in one batch. The third got error -32005, and never gave those logs.

**Cause.** A filter moved on when it had collected its changes, before the answer had room for them.

**Fix.** Every kind of filter moves only once its changes are in the answer.

**Cost.** Polls of one filter take turns. An answer that is lost on the way still loses its changes, as with any Ethereum node.

**Tests.** `TestFiltersGiveAllLogsThatOneAnswerHasNoRoomFor`.
