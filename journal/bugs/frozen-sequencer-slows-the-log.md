# With two far sequencers, a frozen near one slowed the log to 4 slots a second

**Symptom.** Five sequencers were close together, and two were 150 ms away. While one of the five was frozen, the log made 4 slots a second. It made 58 if that one was killed.

**How it was found.** By a test of trains on real processes.

**Cause.** A frozen process's machine still answers, so the near ones counted it into their round trip to a quorum, and kept the rules of one data centre. They refused the successor that each far leader named.
Nobody was blamed for that, so it recurred in every round.

**Fix.** The round trip to a quorum leaves out the members that have not voted lately, as long as a quorum remains. `TestAFrozenSequencerCostsNoMoreThanADeadOneBesideTwoFarOnes` shows it.

Sequencers can disagree on the distance for other reasons too. So a near one also passes over a leader whose block it has refused, once that view has failed.
Without that, `TestSequencersInDifferentModesKeepThePace` had a failed view for each turn of a far leader.
