# A courier or server far from its gateway served few sound errands and bundles

**Found by** a test of EVM servers behind a delaying proxy. It came with [the fix for failing errands](failing-errands-starve-others.md), and was in no release. The figures before the fix are that test's.

- At a round trip of 100 ms, 277 of 600 errands that state no gas committed. In 0.6.0 all did.
- At 150 ms, 30 bundles a second of 320,000 gas took a median of 37 s to prepare. In 0.6.0 they took 0.33 s.

**Cause.** `turns.DryRuns` counted the gas that a run may use, and for its whole round trip. A call that states none counts as 5,000,000, so a set of chains got two such runs for each round trip, though they used 21,000 and the executors were idle. The models in the tests had no round trip, and used all their gas.

**Fix.** A run reports the gas that it has used, and a failure counts in full. Each queue moves its limit towards that at which the gas really used is its share, up to 16 times as much. So it doubles or better in each round trip of cheap runs, and one large failure takes a third or more of the gain. A queue that falls idle starts anew.

**Options that lost.**

- A lease on every place. It still goes by stated gas, and no longer bounds what a slow executor has before it.
- A discount when a run joins the queue. A long queue would keep it after the runs had turned costly.
- Judging by how long runs take. A dry run has one round trip or several, so that does not tell a busy executor.

**Wrong guess.** At first an inner queue was forgotten whenever its runs ended together, though more waited before it. The new test failed now and then for that. A run now joins all its queues at once.

**After.** 600 of 600 errands commit, and those bundles take a median of 0.7 s (one run each, on a crowded machine).

**Cost.** A caller that keeps cheap runs going and then turns to costly ones gets up to 16 large runs out at once, and must then earn them again. Many callers get 32 on a set of chains. 0.6.0 allowed a server 16 and 64 at all times, and a courier 512. Runs that really use their gas still get two large ones for each round trip.

**Tests.** `TestRunsThatUseLittleOfTheirGasKeepUpOverALongRoundTrip` and `TestRunsThatFailOrBurnTheirGasLoseTheRoomThatCheapOnesGained`.
