# `eth_call` ignored an override of a precompile's code

**Found by** a test of the EVM server.

**How it showed.** The call ran the precompile, and gave its answer as if it were the override's.

**Cause.** The EVM looks for a precompile before it looks at an account's code. go-ethereum's server takes the precompile away for that call.

**Fix.** Every method that takes overrides refuses this one, as it refuses to move a precompile. The system contract counts as one.

**What lost.** Honouring it: the set of precompiles would become a parameter of the engine that chains run on, for the server's sake alone.

**Cost.** A tool that replaces `ecrecover` gets an error.

**Test.** `TestNoOverrideOfCodeIsIgnored`.
