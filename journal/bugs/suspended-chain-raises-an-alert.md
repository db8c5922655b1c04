# A suspended chain raised `ChainLagging`

**Found by** a test of the gateway's figures.

**How it showed.** A chain that was suspended under load met the critical alert's condition for as long as it was watched.

**Cause.** Its reports are kept out of the log, so its last work is never covered.

**Fix.** Gateways give a suspended chain no lag and no shed share.

**Cost.** None.

**Test.** `TestASuspendedChainDoesNotCountAsLagging`.
