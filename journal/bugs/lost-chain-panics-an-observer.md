# An observer panicked when a recovery lost its chain

**Found by** a test of restores.

**How it showed.** A chain was registered after the last backup. After the recovery its observer ended with an index out of range.

**Cause.** It started again in the new era with the chain's old number. Had another chain taken that number, it would have run that one's log.

**Fix.** Whenever its core stops, it checks that the chain still has its name, number and slot of registration. Otherwise it says so, and exits with status 3.
It also keeps the chain's name, which it used to look up in the newest registry.

**Rejected.** Waiting for the name to return: that is another chain, perhaps with another program and genesis.

**Cost.** None.

**Test.** `TestAnObserverSaysThatARecoveryHasLostItsChain`.
