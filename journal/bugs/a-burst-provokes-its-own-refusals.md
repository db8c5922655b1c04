# One signer's burst provoked its own refusals

**Found by** a test of the clients, after [they began to keep a sender's order](clients-reorder-a-sender.md).

**How it showed.** Of 16,000 payments that one key submitted at once from TypeScript, 2,255 to 3,335 were declined, where 450da15 declined none. With the gateway paused for 1.5 s, 4 of 5 bursts of
15,000 were saved out of order (that test's figures). We saw 3,031 of 15,000 declined, one burst of five out of order, and in Go 1,205 of 16,000 declined.

**Cause.** A line sent all that it had. A trace of each attempt showed refusals from about number 10,667 on, which is a sender's 8/9 of a chain's window of 12,000. Once room came free, the gateway took later ones.
A refused one that no other gateway had was then declined. One that had been overdue, and so was open at a second gateway, had to be pursued, and was saved after the later ones. The pause only made them overdue.

**Fix.** In both clients a line has at most 1,024 submissions that are sent and not yet saved. The rest wait in the client, and go as those leave. Nothing changes for one that may be ordered. Two things follow in Go:

- `RetryFor` counts from the first wait behind a refusal, as in TypeScript. It counted from `Send`, so a short refusal would have ended all that had waited long for room.
- Those that wait for room pay from the budget of retries when the one before them has to wait out a refusal other than `sender_overload`. We had missed that, and `TestRetriesHaveABudget` failed.
  In TypeScript they do not: `maxPending` and `retryForMs` bound them.

A test of this fix found that it ended bursts in TypeScript whose gateway had been cut off from storage. The 1,024 there moved to the next gateway at 100 a second, as the budget lets them, and each that left
sent another to the first gateway, which refused it. So the line always had a refusal, and all that waited failed after 3 s though it moved. A wait behind `unavailable` now starts afresh whenever the line has moved on.
That alone still lost up to 640 of 3,000 to `sender_overload`, in 10 s. So to leave a gateway that is at fault now costs nothing from the budget, as with a silent one. Freeing every gateway that is avoided would
also free those that were only outrun, and double the load of a network that is slow everywhere. The two tests end in "a gateway that has become unavailable".
On processes three such bursts then committed whole. On crowded cores one of three still had 448 of 3,000 refused as `sender_overload`, in order and with true flags. We did not find why.

| rejected | why |
|---|---|
| 64, which is half of a sender's first flight | a slow chain would hardly refuse it, but one key could send some 200 a second where saving takes 300 ms (reasoned) |
| 512; 2,048 | both passed the same bursts. 60,000 from Go took 2.4 s and 1.9 s. The first is near what the benchmark's busiest sender needs (reasoned), and the second is refused sooner by a slow chain |
| end a refused one that is open elsewhere | that once told committed payments a refusal |

**Cost.** One signer saves at most 1,024 on a chain in the time that saving takes: some 3,400 a second at 300 ms (reasoned). On four busy cores, 16,000 from Go took 0.8 s
against 0.7 s, and 60,000 took 2.7 s. The busiest sender of `workloads/peak.toml` has some 3% of the load, so 750 a second (reasoned; the benchmark was not run again). A signer who sends faster than
that bound for long is no longer refused by the gateway: the submissions wait in the client, and can expire there.

**Left open.** A chain that is slow or stands still can refuse part of 1,024 too, and the bound does not count bytes. So a submission that was left unanswered and is then refused can still lose its place, and
the tests that show it are still expected to fail. A client cannot tell a lost refusal from a lost receipt: the gateway would have to know which submission comes before.

**Tests.** `TestABurstThatNoGatewayWouldHoldIsSavedWholeAndInOrder`, `TestAWaitForRoomTakesNothingFromRetryFor`, and "a burst that no gateway would hold" in `line.test.ts`.
