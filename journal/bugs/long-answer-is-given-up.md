# Both clients gave up a read's answer that was still arriving

**Found by** a test of the clients, which read 1,024 balances over a line of 16 KB/s. The answer takes 15 s. TypeScript ended with "it is
silent" after 22 s, and Go took 31 to 46 s (that test's figures). In simulated time, Go never got an answer of 39 s.

**Cause in TypeScript.** The stream counted whole messages, and hung up after 10 s without one. An attempt's own 15 s followed only `fetch`.

**Cause in Go.** After 10 s of a long reply, or at any gap of 120 ms between its packets, the read was sent again under a new tag. The first
answer then came for a tag that had ended, and the second had to wait behind it.

**Fix in TypeScript.** In Node the connection counts the socket's bytes, and tells its reads of them. A browser's WebSocket shows no progress,
so there a read that was lost to silence is repeated through `fetch`, which does.

**Fix in Go.** A reply counts as arriving until it is whole or its stream ends. Meanwhile the only gateway is not asked again. With several,
the next is still tried, but the first one's answer is taken if it comes first, as for a submission that was saved.

**Options that lost.** Waiting without limit beside other gateways lets one that drips bytes hold every read until the timeout. A longer
limit only moves the fault to a slower line.

**A wrong guess** was to go on listening only where a reply had begun. On a slow line the first packet itself can come after the resend.

**Cost.** The first gateway of a resent Go read is told to cancel it only when the read ends. In a browser such a read loses 11 s first.

**With several gateways it still failed,** as a later test of the clients showed: each was asked, the answers shared the line, and none arrived in time. So while
one reply has been arriving since before a read was overdue, with no gap of a second, no other gateway is asked, for up to half of the timeout. An answer of 40 s
then took 40 s in Node and 41 s in Go. A browser, which cannot see that on its socket, took 67 s for one of 16 s. A gateway that drips bytes can hold a read for 45 s.
Asking a second gateway after 10 s and a third at half time lost: the read still timed out.

**That took any reply for the read's own,** as a review of it showed: reads of one balance waited 45 s behind the dead answer of another. And long reads that queued behind
each other were still asked again. A reply does not say whose it is until it is whole. So a read waits only for one that began after it was sent. In Go the half is also that of the
context's deadline.

**Left open.** Long reads that queue behind each other on one line are still asked again, and can time out. Letting a read of 4 KiB or more wait behind any reply was built, and undone:
on real processes 8 of 13 Go clients still timed out, and at a congested gateway such reads waited 45 s beside good ones (a review's figures).
[Brief calls](long-reads-on-a-slow-line.md) came next.

**Tests.** `TestAnAnswerThatArrivesForLongIsNotLost` in `client`, the tests of `client/slow_line_test.go`, and the first five of `clients/typescript/test/read.test.ts`. The browser's
path is tested with a socket that shows no bytes, and not in a browser.
