# Transactions of types 0 and 1 came back with another hash and sender

**Found by** a test of EVM chains.

**How it showed.** go-ethereum's client decoded a mined transaction whose `gasPrice` was above the base fee, and got a stranger's address.

**Cause.** The view put the charged price into `gasPrice`, which those types sign.

**Fix.** Only later types show the charged price there. Every receipt has it as `effectiveGasPrice`.

**Cost.** None.

**Tests.** `TestAMinedTransactionOfEachTypeDecodesToItsHash`.
