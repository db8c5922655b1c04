# An emptied executor of a large, busy chain never caught up

**Found by** `big-state-faults`: 100 million keys at 25,000 payments a second. The executor had a snapshot after 37 s, and then fetched another every 40 s.

**Cause.** A snapshot was fetched if the effort that it saves is more than the time that it takes. Effort is processor time on all cores, and this chain has 1.4 s of it
each second. So the calls that came during one download always made the next seem worth it. The first download's rate was also forgotten once the disk was open.

**Fix.** A snapshot leaves a replica as far behind as it has taken. So only a replica that is twice as far behind fetches one. The first rate is kept.

**What lost.** Dividing effort by the number of cores: how much of it runs in parallel depends on the application.

**Cost.** A replica that cannot run the log as fast as it grows falls twice as far behind before it leaps.

**Test.** `TestASnapshotIsNotFollowedByAnotherForTheSlotsThatPassedMeanwhile` in `internal/executor/recovery`.
