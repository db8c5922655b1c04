# After a liar's failed view, honest leaders were deposed in turn

**Found by** a test of ordering, which failed when its timing shifted. It then turned out to fail at 1 seed of 16 before that change, and at 6 after it.

**How it showed.** Across regions, a leader showed its blocks to too few and lost the lead. Its honest successor was deposed ten views later, and so was the next. For about two seconds every view then failed, and the liar led again.

**Cause.** Whoever sees votes spent on a failed view casts none ahead for the next ten, so those take a round trip each. Only the members who were shown the liar's block had seen that. The others held the slow views against the new leader,
and deposing it made another failed view that only some saw votes in.

It needs no liar. In the simulator's seed 73,300,007 at b351aa6b, with hashes for signatures, the same went on for the whole calm after a storm. The log made 5 slots a second, and a storage node was not ready in 20 s.
That seed passes there with this fix alone. Seed 73,300,029 looks like it, but has the full pace: its storage node waits out a batch's life, which is a known issue.

**Fix.** For ten views after any failed one, every member allows a leader a round trip for each.

**Cost.** A lying leader can dawdle for those ten views without blame, as it already could if all had seen the votes.

**Test.** `TestALeaderThatSpoilsItsViewsLosesTheLead` now also requires that nobody is deposed. It passes at all of 16 seeds.
