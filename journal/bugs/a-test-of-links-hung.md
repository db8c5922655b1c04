# A test of links waited for ever

**Seen.** `TestMessagesOfAnySizeArriveInOrder` hung once, on a machine loaded to five times its cores that ran the same tests from another checkout too. No goroutine was dialling or writing. It then passed 3,000 times.

**Repeated.** Many copies ran the test in a loop for 45 s, each stopped for a second after every few milliseconds.

| | copies that failed |
|---|---|
| unchanged | 1 of 40: the first three messages did not come first |
| with an attempt to connect that no pause can time out | 2 of 120, one of them with no bytes counted as dropped |
| the same, each in a network namespace of its own | 0 of 130 |

**A wrong guess** was that a pause let the second's timeout win over a socket that had connected. The second row rules that out as the only cause, so the change was not kept.

**The likely cause** is that all copies use the same keys, and ports that the kernel soon deals out again. A connection from another copy then replaces the link's own. That is not proven. Links may lose
messages in any case, and every core sends again. The test now fails after 30 s, and says whether bytes were dropped.
