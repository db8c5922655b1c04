# Votes that liars withheld still cost timeouts

**Found by** `TestANotarizationThatOneMemberSawIsFetchedBeforeTheTimeout`, when a further message at the start shifted its schedule. On the code
before that change it failed with 9 of 16 seeds, and had passed by the luck of its own.

**Cause.** A node that hears a vote to finalize asks for the notarization after a quarter of its timeout. That wait lengthened its
views, and so its timeout, until a quarter of it was longer than the whole timeout of the node that the liars favoured.

**Fix.** The wait is at most 9 ms and the round trip to a quorum. The missing votes have been sent already, so only the way counts.
The test is unchanged, and passed with 32 of 32 seeds.
