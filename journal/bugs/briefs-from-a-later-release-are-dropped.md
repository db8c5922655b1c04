# Gateways and storage nodes could not follow sequencers of the next release

**Who found it.** A test of the upgrade on the twelve hosts that the manual recommends, with the sequencers' hosts first.

**Symptom.** Once the last sequencer had the new program, no payment committed. `status` blamed the sequencers' clocks.

**Cause.** A brief is a kind of message of its own, which the decoder hands on as an overview. `DecodeNewer`, which reads all that a later release sends, repeated the decoder without that step. So no role knew the message, and each dropped it.
The rehearsal upgraded a quarter of every role at a time, and so always left an old sequencer for old followers to turn to.

**Fix.** Both decoders share the step. That does not help installed nodes of 0.6.0, so a sequencer also sends whole overviews of every slot of version 6. Only those can have such a follower.
The rehearsal now takes each role ahead of the others and leaves each behind, and also runs from the last real release.

A mark in `Follow`, by which a follower says that it reads briefs, lost: it would stay in the protocol for good, for a saving that ends with the switch.

**Cost.** Until the log has switched, gateways and storage nodes get every batch's sections, as they did in 0.5.0.

**Tests.** `TestABriefFromTheNextReleaseArrivesAsAnOverview`, `TestUntilTheLogLeavesVersion6ItsFollowersGetWholeOverviews`, and `scripts/upgrade last`.
