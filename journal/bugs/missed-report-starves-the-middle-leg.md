# After a missed report, a leg failed for funds that a later call had taken

**Found by** a review of the rules, on processes. Of 9, Ann's two prepared legs held 1 and 3, and her later transaction took 5. The report missed the log. The first leg
ran again and paid a fee that had risen to 4, and the second failed for good as `insufficient`.

**Cause.** A missed report releases the holds, which were all that kept the second leg's room. It was in no line and had no forecast, so the first leg's run
[did not mark it](later-take-starves-the-middle-call.md). A stranger's call could take the room just as well.

**Fix,** under version 3 of the rules. A missed report marks each prepared leg that it undoes, and each stacked call that may have been passed. If one then lacks room, it aborts as `conflict`.

**What lost.** Marking only the holders that were passed: every transfer would have to search its sender's holders.

**A wrong guess.** The first test changed the price with a later transaction. That runs after the legs, so the test showed nothing.

**Cost.** Such a leg says `conflict` even if no later call had gone ahead, and `insufficient` only at its retry.

**Test.** `TestALegLosesNoFundsToALaterCallWhenItsReportIsMissed` fails without the fix. It covers prepared legs; no test stages the stacked call.

**A gap in that fix,** found by its review. On a contended chain a transaction gives a holder no forecast, so the holder's second run marked nobody, and a waiting
transaction failed for good. A marked call now marks the later ones even without a forecast. `TestAWaitingTransactionLosesNoFundsWhenALegsReportIsMissed` fails without that.
