# A later Take used up the funds of a middle call, when the first took more than it had claimed

**Found by** a test of the clients, on processes: once in 35,000 random calls (that test's figure), and then staged.

**How it showed.** Ann had 76. Her first call waited, and its rehearsal took nothing from that counter. Her second took 30 and waited behind it. Her third took 46,
which fitted, and committed. The first then took 30 and succeeded, and the second failed for good as `insufficient`.

**Cause.** A call that needs further room was [guarded](take-passes-a-failed-forecast.md) only if it failed itself. The second call had kept to its claims.

**Fix,** under version 3 of the rules. A run that succeeds with more of a counter than it forecast marks its sender's later calls on that counter that
may have been passed. If one of those then lacks room, it aborts as `conflict`, which is worth a retry. A group's trial marks them too.

| option | why it lost |
|---|---|
| abort the first call | it succeeded, and came first. On a contended chain a leg also has no list of the transactions that passed it |
| keep the amounts that later calls took, to be exact | every waiting call would need a list, also those that only count |
| mark only calls that were passed in their line (the first draft) | a leg can be passed while it stands aside, and join the line later: 8 of 6,000 seeds |

**Cost.** The middle call still does not commit. A marked call that would have lacked room anyway says `conflict` too, and `insufficient` only at its retry.
A stored item has one more flag, under version 3 alone.

**Tests.** `TestAMiddleCallLosesNoFundsToALaterOneWhenTheFirstTakesMore`, and `TestNoCallLosesRoomToALaterOneWhenPricesMove`, which judges random mixes with a
`Take` that follows the state. Both fail without the fix, and 12,000 seeds pass with it.
