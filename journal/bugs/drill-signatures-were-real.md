# Signatures of a drill counted on the real network

**Found by** two tests of restores.

**How it showed.** A plan of the real network was signed with a drill's genesis, and began a real era. A forfeit that was signed in a drill was admitted by the real log.

**Cause.** `recover sign` checked a copy of the record whose mark had been overwritten, and took every later error for a missing signature. A change's digest had no mark at all.

**Fix.** A plan is read only with a genesis of its own kind, and says which that is. A drill's changes are signed under another tag. Real digests are as they were.
A drill also takes real approvals, since its sequencers check the real blocks that it begins with.

**Left.** Submissions have no mark. Their ids and digests are in both clients and in the chains' states. One that is signed in a drill holds on the real network until it expires, if someone carries it there.

**Cost.** None.

**Tests.** `TestADrillsGenesisSignsOnlyADrillsRecovery`, `TestAChangeThatIsSignedInADrillCountsOnlyThere`.
