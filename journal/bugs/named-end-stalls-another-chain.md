# The earliest end that a plan named stalled a healthy chain

**Found by** a test of recovery plans, on real processes.

**How it showed.** One chain waited for the second of two lost batches. Another had states only from before the first and after the second. The plan named only the slot at which the first chain waited,
and with that `--lose-after` the other could not come back.

**Cause.** Saved states were consulted only for chains past the end of the log, and not for those past a cut.

**Fix.** If the first cut would drop such a state, `cutForSaved` goes on from it, and the plan names that end too.

**Option that lost.** Taking that end unasked would undo the healthy chain's work.

**Cost.** A few more questions in such a survey.

**Test.** `TestAPlanNamesAnEndThatTheChainsPastAStuckOneCanComeBackTo`.
