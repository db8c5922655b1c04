# A block with very many logs stopped a filter for ever

**Found by** a test of EVM chains.

**How it showed.** After a block with 196,000 matching logs, every poll failed.

**Cause.** A filter's place was a block's number, and a poll gave only whole blocks.

**Fix.** The place is a block and a log's index, so a poll may end within a block.

**Rejected.** Giving `eth_getLogs` a part of a block would be a wrong answer, and its parameters cannot name the rest. It still refuses such
a block, and now names it and says how to read it.

**Cost.** One block's logs may come in several polls.

**Tests.** `TestFiltersGiveAllLogsThatOneAnswerHasNoRoomFor`.
