# Aborts with a dead chain came late on saturated cores

**Found by** two tests of the whole system, which saw such aborts over a second after their deadlines.

**How it showed.** We sent 300 bundles a second, killed one of their chains, and ran it all on two cores beside 12 busy loops. Three runs each, alternating:

| latest answer after the deadline | before | after |
|---|---|---|
| from the gateway | 0.68, 1.01 and 1.14 s | 0.20, 0.33 and 0.88 s |
| verified by the Go client | 1.35, 1.98 and 2.48 s | 0.45, 0.96 and 1.06 s |

**Cause.** The gateway read nothing until the deadline. It then needed some seven answers in a row: the copy's slot, its shards, several pages of
slices, and the shards of the earlier sections. On busy cores each waits for its receiver's turn.

**Fix.** Once half the wait is over, the gateway reads all that for each chain that stands still, and keeps it. At the deadline it lacks only the newest slices.

| option | why it lost |
|---|---|
| read ahead for the proof that is due next | our first try. Until the deadline the healthy chain is silent too, and it was that one's past that was read |
| read ahead for every silent chain | a healthy chain's sections can be large, and it gives its own word |

**Cost.** A chain that stands still for over half a deadline, and then returns in time, has had some 2 s of its sections read for nothing.

**The clients** read their own proofs only after the ending had come, which took the rest of the time above. They now read ahead too, for the chains that a gateway's status calls
stopped. At 250 ms an answer, six reads in a row after the ending have become two. That costs a call of `Status` for bundles that are open at half their deadline. It was not timed on busy cores again.

**Left.** A gateway or client that first hears of the bundle at
the deadline reads it all then, and so does one whose mute chain goes on reporting.

**Tests.** `TestAnAbortIsProvenWithinASecondOfTheDeadlineThoughAnswersAreSlow` holds the gateway's part.
`TestAClientVerifiesAnAbortWithinASecondOfTheDeadlineThoughAnswersAreSlow` counts the reads of package `proof`. `TestASilentChainsPastIsReadBeforeTheDeadline` and its like in
`endings.test.ts` hold the clients to making them early.
