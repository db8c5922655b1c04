# On starved cores, watchers made their gateway unavailable

**Found by** the tests of isolation, beside busy loops.

**How it showed.** With an eighth of a core and 100 watchers of old slots, the gateway's turn waited behind over a second of spans.

**Cause.** The watchers' budget let spans through by their estimated cost. Where they took longer, ever more were being made readable at once, and each got as much of the processor as the core.

**Fix.** Two long spans or pages are made readable at once, and one for each caller. A call gives its place back with its first write, so a slow reader holds none.

**What lost.** Charging the budget for the time that a span really took would count each one's wait again, and a pause of the process would stop all watchers for as long afterwards. That was reasoned.

**Cost.** One caller's readable watches can use one core, and could use two.

**Tests.** `TestOneCallersWatchersLeaveAStarvedGatewayItsTurns` and `TestWatchersThatDoNotReadKeepNoOthersSpanFromBeingShown`.
