# The default EVM id let transactions replay between networks

**Found by** a review of the known issues.

**How it showed.** Each network's first EVM chain got the same id, so a transaction for a test network was valid on the real one.

**Cause.** The default was a constant plus the chain's number.

**Fix.** It is derived from the network's id, within 31 bits.

**Cost.** Each new local network has another id, so a wallet must be told it, or `--evm-id` given. Registered chains keep theirs, and `status` warns of those.

**Tests.** `TestDefaultEVMIDsDifferBetweenNetworksAndChains`, `TestStatusWarnsOfAnEVMIDThatOtherNetworksShare`.
