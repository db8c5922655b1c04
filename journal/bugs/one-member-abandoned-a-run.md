# A bare quorum made no slot for ten views after a cut

**Found by** a test of ordering, which looked for the cause of [a log that had stood for 8 to 10 s](../sweep-of-version-6.md#a-log-that-stood-for-8-to-10-s-after-a-cut) on a crowded machine.

**How it showed.** Sixty simulated runs had slow links, six moving cuts, and in half of them two dead sequencers. After the last cut the slowest two took 6.4 and 4.9 s to make two slots. Views were notarized all the while.

**Cause.** After a failed view, a member that has seen votes spent on its block abandons the next ten, and then finalizes none of them. The others joined it only once three had. With two dead, one is enough to keep
every finalization from its quorum, so ten views had to pass one by one. A vote to abandon was also never sent again, since it is kept with the run's last view. Views took about a second on that machine, which fits. Its logs were not kept, so that is a guess.

**Fix.** Silent members count among those who will not finalize. The vote is repeated with the others of a stuck view, and a node that enters the run later looks at the votes that it already has.
The slowest of those runs now takes 3.5 s, with a quarter of a second for a message.

**Beside it.** At most two leaders are skipped, and the silent ones ranked by their seats. So a live one that had just seemed silent, as all do after an abandoned run, could take a dead one's place. They now rank by how long they have been silent.

**Cost.** With two dead, a lying sequencer can have ten views abandoned. It could already stop that log.

**Tests.** `TestABareQuorumFollowsTheOneWhoAbandonsViews` and `TestAMemberThatHasJustFallenSilentDoesNotTakeADeadOnesPlaceAmongTheSkipped`.
