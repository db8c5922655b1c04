# A quiet chain could not come back while the sequencers' archive was down

**Found by** a test of the operator's tools.

**How it showed.** A chain had no work until the slots of its last call were archived. Its executors were restarted during
an outage of that archive, with one payment sent meanwhile. They stayed at the slot of the last call.

**Cause.** An executor follows from its last call. The sequencer searched for the end of a topic's silence only after it
had read the page behind that slot, and only forwards from there.

**Fix.** A page that cannot be read also starts the search, which first bisects the pages on the disk. Each begins with
every topic's last slice, so one of them can show that the archive has nothing for this topic.

**What lost.** Saving the executor's cursor now and then would write checkpoints for an idle chain, and would not help one
that has been down for long.

**Cost.** A few small reads from the disk for each search. The follower still waits for one read of the archive to fail.

**Test.** `TestAQuietChainIsFollowedWhileTheArchiveIsDown`.
