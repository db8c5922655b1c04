# Signatures of a drill counted on the real network

**Found by** two tests of restores.

**How it showed.** A plan of the real network was signed with a drill's genesis, and began a real era. A forfeit that was signed in a drill was admitted by the real log.

**Cause.** `recover sign` checked a copy of the record whose mark had been overwritten, and took every later error for a missing signature. A change's digest had no mark at all.

**Fix.** A plan is read only with a genesis of its own kind, and says which that is. A drill's changes are signed under another tag. Real digests are as they were.
A drill also takes real approvals, since its sequencers check the real blocks that it begins with.

**Submissions** at first had no mark, so one that was signed in a drill held on the real network until it expired. A drill's clients now put a hash of the network's id in the header's
`network`, and in a pass's digest. The real network has always refused another value there, so no rule and no real id changes. A drill takes both values, since it replays the real log.
It takes its own only in an entry that cannot be valid in any real slot. A lying gateway could otherwise put one in the real log, where the chains pass over it, and spoil each later drill's replay.

**An option that lost.** The name of the drill's era as the mark: a client that signs before it has learnt the era would sign a real call.

**Left.** An Ethereum transaction names only its chain's id, which contracts have in their state, so a drill cannot change it. Clients of release 0.4.0 sign as before, so a drill's gateways [refuse their calls](../old-programs.md).

**Cost.** A drill needs passes of its own.

**Tests.** `TestADrillsGenesisSignsOnlyADrillsRecovery`, `TestAChangeThatIsSignedInADrillCountsOnlyThere`, `TestASubmissionThatIsSignedInADrillCountsOnlyThere`,
`TestADrillRunsItsOwnEntriesOnlyAfterTheRealSlots`, and TypeScript's "a submission that is built for a drill counts only there". The recovery case `drill-misleads-a-client` pays in its drill.

**Missed at first.** A test of the fix built a file with the real genesis, and signed it with the drill's. That committed on the real network. Both clients now refuse to parse a real submission in a drill
while it lacks a signature. See `TestADrillsClientGetsNoRealSubmissionToSign` and `draft.test.ts`.
