# Idle followers of accounts overloaded history

**Found by** a test of [the fix for filtered watches](watch-leaves-outcomes-out.md), before its release. With 10,000 idle followers in 20 clients, another program's payments went from 44 ms to over 1 s
at p99, and its pages of history from 9 ms to 2.4 s. Some were refused, since the address had used up its connections.

**Cause.** Each empty span was proven with a page of history: 2,000 pages a second, in bursts.

**Fix.** In both clients, a follower holds back an empty span that would take a page, and joins it to the next. It proves one after a rest of a quarter of its age, at most a minute, and only in its turn.
A client has five turns a second, in the order of asking. A span with an outcome never waits. Nothing unproven is given out.
Beside the same followers, payments now took 63 ms at p99, and a page 13 ms at the median, in one run.

| option | why it lost |
|---|---|
| Give out empty spans unproven | A stored cursor could pass an outcome |
| Only limit the calls at once | The load stays, and outcomes queue behind it |
| Only rest | Followers that start together ask together |
| Only take turns | In a crowd of browsers, each follower has its own client |
| Rest a minute from the start | A short watch up to a slot would take a minute |

**Cost.** An idle follower's cursor is older, and a liar can delay an outcome for longer: a minute, or 200 ms for each idle follower of the client if that is more. A crowd of 60,000 separate clients would
still ask for 1,000 pages a second, and more in its first minutes. That was not measured.

**Tests.** `TestIdleFollowersReadLittleHistoryAndMissNothing`, and TypeScript's `idle.test.ts`.
