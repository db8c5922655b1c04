# An Ethereum transaction of a drill was valid on the real network

**Found by** a review of the known issues.

**How it showed.** By reading: a drill's chain had the real chain's id, and a transaction has no room for the drill's mark.

**Fix.** A drill's servers announce an id that is derived from the drill's own, and take no other. Its chains accept that id after the last real slot. Before it they must not, since the
real chain has refused any such transaction there. Real networks need no new rule, and earlier drills replay as they ran.

**Rejected.** An earlier study proposed that contracts keep seeing the real id. But go-ethereum checks authorizations by the same id that it shows to contracts, so a wallet's authorizations would have
been skipped without an error. A transaction therefore runs under the id that it was signed for. To change the id for all runs after the real slots would change what stored drills replay to.

**Cost.** In a drill, legs and transactions see different ids.

**Tests.** `TestADrillsChainTakesAnEVMIDOfItsOwnAfterTheRealSlots`, `TestATransactionWithADrillsIDRunsOnlyInTheDrill`, `TestADrillsServerTakesOnlyWhatIsSignedForTheDrill`.
