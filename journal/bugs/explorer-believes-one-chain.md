# The explorer showed an aborted payment as committed

**Found by** a test of third parties' chains, with one that votes no and then signs a commit.

**Cause.** A bundle's page took its ending from the chain with the lowest slot, and labelled every leg with it.

**Fix.** Each leg shows its own chain's word. The page says committed if all chains do, in one slot and place. Otherwise it asks the gateway for the ending
as clients get it, which has every chain's word or the log's in its place. Until that comes, it says that the bundle is not final on all its chains.

**Option that lost.** Summing up the outcomes in the explorer. That repeats the gateway's rule, and could not show an abort while one chain is down.

**Cost.** The page of a bundle with a silent chain takes up to 2 s longer.

**Test.** `TestOneChainsWordDoesNotEndABundle` in `internal/process/explorer`.
