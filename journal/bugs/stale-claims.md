# After an upgrade, a waiting call overwrote its sender's later one

**Found by** a test of the core, on processes. A payment waited for funds. Version 2 made it write a note too. Its sender then set that note, which was
final at once, and the payment overwrote it.

**Cause.** A waiting call's claims come from a rehearsal in one version, and were trusted in the next. Forecasts had a guard for that, and claims none.

| case | fix, under version 3 of the rules |
|---|---|
| the later call comes after the upgrade | claims name their version. Those of another claim everything |
| it went ahead before the upgrade | the earlier call is marked, and aborts as `conflict` if it is tried in another version |
| a prepared leg's report is missed, and it would run again in another version | it aborts as `conflict` |
| a leg that only counted is parked, and in the new version fails on what a later call wrote. A test of the fix found this | a failure outside its forecast is `conflict` too, after an upgrade |

**What lost.** Dropping all claims in the upgrade's slot covers only the first case. Comparing the new run with the old claims would abort less, but each try replaces them.

**Cost.** At an upgrade, those calls abort although the new version may use the same keys. They can be sent again.

**Tests.** `TestALegThatIsParkedAcrossAnUpgradeFailsOnNoLaterCallsWrite`, `TestACallThatWaitsAcrossAnUpgradeOverwritesNoLaterOne`, `TestALegWhoseReportIsMissedAcrossAnUpgradeOverwritesNoLaterCall`.
