# `eth_createAccessList` listed accounts that are warm already

**Found by** a reading of the EVM server.

**How it showed.** The list named the signers of a call's EIP-7702 authorizations, at 2,400 gas each. go-ethereum leaves them out.

**Cause.** Only the sender, the target and the precompiles counted as warm.

**Fix.** The authorities count too.

**Cost.** None.

**Test.** `TestAnAccessListLeavesOutWhatAnAuthorizationWarms`.
