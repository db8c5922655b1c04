# Long reads timed out on a thin line, or waited out a congested gateway

**Found by** a test of the clients, and a review of [two earlier fixes](long-answer-is-given-up.md), each of which broke the other case.

**How it showed.** A read whose answer was arriving from a congested gateway waited 45 s beside a good one. And on processes, with three gateways behind one shaped line with a queue of 2 s,
reads of 1,024 balances whose answers need about 33 s took:

| reads | Go before | Go after | TypeScript before | TypeScript after |
|---|---|---|---|---|
| one, at 20 KB/s | `timeout` | 34 s | `timeout` | 34 s |
| six, at 120 KB/s | three ended in `timeout` | 40 s | 56 s | 37 s |

Each figure is of one run.

**Cause.** A client cannot tell a gateway's slow line from its own without asking another. But a resend on a stream cannot be called back, so on a shared line it takes half. The rule that guessed
whose reply was arriving missed reads that queued, and a full line makes gaps of 2 to 3 s, which counted as silence.

**Fix.** A read of 64 queries or more stays at its gateway for half of the timeout, unless the stream ends. Go gives a stream that is midway through a reply 10 s, as TypeScript does. While any read waits
for a long answer, each other gateway gets a call for it, which can be broken off. It is, after 2 s, unless it brings bytes three times as fast as the stream. One is open at a time, with pauses after a failure
and up to 16 after successes.

**Options that lost.** A fixed 2 s: a good gateway on a modest line needs longer, and the read took 50 s. Always one call at a time: 24 reads took 24 s beside a far gateway. Making long reads calls from the
start changes the path that works. Letting every read wait would put many short ones through that one call.

**A wrong guess** was the answer's size, which is about 620 KB. The first lines that we tried could not have carried it in time.

**Cost.** On a shared line the calls add up to a third to the bytes. A long read leaves a frozen gateway after a second or so, and not 120 ms. In a browser, whose socket shows no bytes, a call
gets no more than its first 2 s. That path was not run.

**Left open.** Reads of few queries whose long answers queue are still asked again: `TestLongAnswersToFewQueriesShareAThinLine` is expected to fail. Any read is still resent after half of its timeout,
as `TestAnAnswerThatTakesOverHalfOfTheTimeoutArrives` shows.

**Tests.** `TestLongAnswersOnThinLines`, and the tests that use `readTogether` in `clients/typescript/test/read.test.ts`. They replace an expected failure that counted how often a read was asked.
They bound the time on a shared line, since a brief call asks again by design.

[Spares](../spares.md) have since replaced brief calls, and closed what was left open here.
