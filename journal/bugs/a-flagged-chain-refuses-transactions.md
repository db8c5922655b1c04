# The start of a flood got a starved chain's other callers refused

**Found by** the tests of isolation [on starved cores](checks-failed-by-chance.md).

**How it showed.** A chain that runs 125 calls a second was flooded. Its first window of 256 took 2 s to run, so the log flagged it, and a neighbour's 18 transactions got `chain_lagging`.

**Cause.** Gateways refused all work for a flagged chain. But the flag aborts only bundles, and says nothing of whether the chain has stopped.

**Fix.** A flagged chain takes transactions for as long as outcomes or reports show that it works. Its window and the callers' turns apply as ever. A window that has not learnt its limit lets in only 8, so the flood does not keep the chain flagged.

**What lost.** A smaller first window sheds a quiet chain behind a slow log, and only moves the speed at which this happens.

**Cost.** Such a transaction waits for the backlog, here about 2 s, where it was refused at once.

**Left.** Bundles are still refused while the flag stands, which `TestTheStartOfAFloodGetsNoBundleOnAStarvedChainRefused` shows. A chain that slows to a quarter takes 4% of a flood's new calls, where it took none, and 6% is asked.

**Tests.** `TestTheStartOfAFloodGetsNoNeighbourOfAStarvedChainRefused`, `TestAFlaggedChainThatWorksTakesTransactionsAndNoBundles` and `TestAFlaggedChainThatStandsStillGetsNoTransactions`.
