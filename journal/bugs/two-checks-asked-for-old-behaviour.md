# Two checks asked for what the fixes had ended

**Found by** CI, and a sweep of 600 seeds.

**How it showed.** `TestANetworkOnAFolder` waited in vain for a storage node in 2 of 32 runs. Seed 7000061 broke `order_of_sending`.

**Cause.** The test spoils every archived file, and then required all storage nodes to be ready. The scrub now sometimes meets that damage first, as the nodes' logs showed.
In the seed, the log's time was 2 minutes behind, and the simulator's clients still signed as those of release 0.4.0 do.

**Fix.** The test requires that the nodes take part, and that all are ready again once the files are sound. Simulated clients make a number lasting if any earlier call expires later. Real ones do so less often, so seeds now rely less on a plain mark.

**Cost.** The simulator no longer tries clients of release 0.4.0, which still have that bug.

**Test.** Those two.
