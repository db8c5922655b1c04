# An earlier call strayed to a counter, and overwrote its sender's later Add

**Found by** reading, after [the same fault in forecasts](take-passes-a-failed-forecast.md), and staged in the tests of `resolve`.

**How it showed.** A transaction waited for a key that told it which other key to set. Its sender's later `Add` went ahead, since the rehearsal had set a third. By its turn
the first key had changed, and it set the counter: the `Add` was lost. A prepared leg did the same when it joined a group.

**Cause.** A later call that only counts may pass one that could stray, and nothing checked afterwards. Only legs that stand aside had that guard.

**Fix,** under version 3. A waiting call or a holder that is passed gets its claims or holds as a forecast. If it then needs a further key, or further room, that a later call has used, it aborts as
`conflict`, or joins no group.

**What lost.** Having every call that counts wait for all that could stray: a transfer would wait for its sender's order. Marking such holders as overtaken: they could join few groups, and would abort at each missed report.

**Cost.** A call that only counts looks at up to 128 of its sender's holders. On a contended chain transactions leave a trace only [with transactions](contended-take-passes-a-waiting-transaction.md).

**Tests.** `TestAWaitingCallTakesNoCounterThatALaterCallHasChanged`, `TestAHolderTakesNoCounterThatALaterCallHasChanged`. `checkSenderOrder` now compares the keys that all commits really used, unless the chain is contended.
