# On a contended chain, a later Take used up the funds of a transaction that waited

**Found by** a test of the core, on processes. Its script was lost, so both routes here were staged in the tests of `resolve`.

**Cause.** A transaction on a contended chain may overtake its sender's legs. The test for that, `heedsForecasts`, turned off every use of
forecasts, also the two that protect her earlier *transactions*.

| how it showed | fix, under version 3 of the rules |
|---|---|
| Of 9, a deciding leg, a waiting transaction and a later one each took 4. The last saw room beside the second, and went ahead. The second failed as `insufficient` | to pass a call in its sender's line, a transaction must leave room for her legs that stand aside too, as [elsewhere](third-take.md) |
| A waiting transaction's price rose after its rehearsal, and a later `Take` had the difference. It failed as `insufficient` | every later call leaves its keys with a waiting transaction, which then aborts as `conflict`, as [elsewhere](take-passes-a-failed-forecast.md) |

The test is now `heedsLegs`, in `order.go`, and speaks of legs alone. A sender's legs and transactions have separate lists of the keys that passed them.

| option | why it lost |
|---|---|
| one list, with transactions' keys marked | a busy sender's orders would fill her legs' lists, and past 1,024 keys a leg that strays aborts |
| forecast her legs whenever a transaction meets her line (the first draft) | an order that waits behind an order needs none. A test that counts runs showed it |
| let no transaction overtake a leg | a silent counterpart would stop all of a sender's orders |

**Cost.** When a transaction is about to pass a waiting call, its sender's legs that stand aside are rehearsed, once each, and it is rehearsed again.
It waits for that call if the counter lacks room for all of them. A leg can still lose its funds to a later transaction there, as the manual says.

**Tests.** `TestALaterCallLeavesRoomForAllOfItsSendersEarlierOnes` on a contended chain, `TestAWaitingTransactionThatComesToNeedMoreLosesNoFundsToALaterOne` and
the random `TestOnAContendedChainNoTransactionLosesRoomToALaterOne` fail without the fix. So did 4 of 4,000 seeds of
`TestOnAContendedChainOnlyALegLosesRoomAndOnlyToATransaction`, which runs 200. `checkSenderOrder` now compares the keys that a contended chain's transactions really used.
