# A closed port kept other chains' assets for good

**Found by** a test of the port, on real processes.

**How it showed.** A user held another chain's asset on the port. After the closing it could not move, and Ethereum has no exit for it.

**Cause.** The bank asked the port whether assets may move without saying which.

**Fix.** `bank.Extension.AllowAssets` gets the asset. From version 7 of the rules a pause or a closing holds only the port's own, so a port that has closed frees the others at the switch.

**Cost.** A program that sets `AllowAssets` needs one more parameter.

**Tests.** `TestOtherChainsAssetsLeaveAPausedOrClosedPort` in `evm/port`.
