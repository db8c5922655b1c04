# A gateway served outcomes that were taken back

**Found by** a reading of [the clients' fix](taken-back-results-still-verify.md), which left plain HTTP clients and those of 0.4.0 out.

**How it showed.** After a checkpoint with `--new-results`, a watcher that was rolled back and came again got the old outcomes, under a cursor that is never rolled back.

**Cause.** Old outcomes outlived the change in a chain's feed, in its live spans, in a question that callers share, and in the explorer's recent rows.
Executors that had yet to reach the change also went on signing them, for spans and lookups.

**Fix.** Feeds, live spans and shared questions belong to one takeback, and the explorer leaves such rows out. An executor's word on the slots that are run again counts only
once it has spoken of the slot of the change, which none reaches without knowing it. The gateway asks for that slot's span to find out.

**Rejected.** Going by the chain's admitted reports: an idle or suspended chain has none.

**Cost.** The first question about such a slot takes a second try.

**Tests.** `TestNoWatcherKeepsWhatItsChainHasTakenBack` and `TestAGatewayPassesOnNothingThatWasSignedBeforeATakeback`.
