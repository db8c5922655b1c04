# A lying EVM server chose the network that a wallet signed for

**Found by** a test of [an earlier fix](server-takes-over-a-leg.md).

**How it showed.** A server changed the salt of a prepared bundle, and the wallet signed. So a test network's server could get a signature that counts on the real one.
Plain transactions had the same fault, since `harborlineChain` took the chain's EVM id from the server.

**Cause.** The package talks to nothing but the server, and a bundle's `network` was optional.

**Fix.** `harborlineChain` needs the network's id, and keeps it in the chain's definition. `signBundle` asks no wallet unless it has the id from there or from the bundle.
The server's EVM id must be one of that network's defaults, or the one that the caller names. `status --json` gives the id, which only the creation of a network had printed.

**What lost.** To check the salt against the wallet's EVM id: that has 31 bits, may be the owner's choice, and came from the server too. To remember the first answer: a server can lie from the start.

**Cost.** A program that updates the package must pass the id, or it gets an error that says so. The package repeats the rule for default EVM ids, which its tests hold against a real network.
A server is still believed about which of that network's chains it serves.

**Tests.** "a server cannot change the network of a bundle that names none" and "a server cannot choose the network of a wallet's transactions" in `bundles.test.ts`.
