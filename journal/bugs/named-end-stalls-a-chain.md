# The only earlier end that a plan named stalled a healthy chain

**Found by** a test of the fixes to restores, on real processes.

**How it showed.** One chain waited for a lost batch, and the plan named the slot before it. That end took a second chain back to a state from before an earlier lost batch, where it stopped.

**Cause.** The survey asked what chains need after going back only for the log's own end.

**Fix.** It asks the same for each end at which a chain waits. So it also names the end before all lost batches and, if the log stands, the one that the saved states call for.

**An option that lost.** Asking for saved states while the log runs would name a slot that the survey after the pause may no longer find.

**Cost.** Up to three more rounds of those questions, and more ends to choose from.

**Test.** `TestAPlanNamesAnEndForTheChainsThatAnotherEndTakesBack` in `internal/recovery`.
