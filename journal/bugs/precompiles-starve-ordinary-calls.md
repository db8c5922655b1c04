# A light stream of precompile calls starved ordinary calls

**Found by** a test of [an earlier fix](cheap-gas-stalls-an-evm-chain.md).

**How it showed.** Beside 60 BLAKE2 calls a second, calls with a larger limit and no precompile waited until the stream ended.

**Cause.** The share of precompiles refused a run before it began, by its limit alone, and smaller limits always won.

**Fix.** While the share is used up, a run gets a ration. A precompile past that is skipped, and the run is discarded as `busy`. Its other
work pays nothing, so it draws on a share for waste. Only while that is used up too are runs refused before they begin.

**Rejected.** Unwinding the run at the precompile, or failing that, hides how much gas it has used. Charging its whole limit would use up
the share for waste at once. Telling calls apart by sender or callee fails, since both are cheap.

**Cost.** Two more numbers in a snapshot, under version 5 of the rules. Rationed runs are not guessed ahead on other cores. A flood that
wastes over a thirty-second of the budget still competes with ordinary calls, though with no priority.

**Tests.** `TestCallsOfAnyLimitPassAFloodOfPrecompiles`, `TestWorkAroundARefusedPrecompileIsBounded`.
