# With an older viem, a lying server still chose a transaction's network

**Found by** a test of [the fix for bundles](evm-server-chooses-the-network.md), on two real networks.

**How it showed.** With viem 2.45.0, a wallet for one network paid a coin on the other, in 2 runs of 2.

**Cause.** Until 2.57.18, viem takes the chain's id from the server's answer to `eth_fillTransaction`. The package accepted any viem from 2.38.0 on, but was tested only with 2.58.15.

**Fix.** The oldest viem that the package accepts is the one that it is tested with.

**What lost.** To check the answer in the package: plain transactions do not pass through it.

**Cost.** A program that updates the package must update viem too. npm says so.

**Test.** "no viem that the package accepts lets a server fill in another chain's id" in `bundles.test.ts`.
