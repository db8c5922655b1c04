# On a thin line an abort beside a silent chain was never told

**Found by** a review of [the reading of a silent chain's past](old-bundles-abort-is-never-told.md), and reproduced in simulated time on a line of 16 KiB/s.

**How it showed.** Each call ended in `timeout`, however often it was repeated. Go failed even where the line could carry all the bytes within one timeout.

**Causes.**

- A reading began again with each call. The caches hold 48 pages, and a longer reading had pushed its first ones out.
- Go gave up a call for the log after 2 s, though 16 of them shared the line. It spent the line on answers that it threw away.
- TypeScript kept its calls, but asked every gateway for each: 97 calls for 33 sections.

**Fix.** A client keeps a reading that was cut short, by its id and proof, and the next call goes on from there. In Go a call for the log stays open while its reply
arrives. In both, only one slow read at a time is also asked of other gateways. That is enough to get past one that hangs or drips, since on a good line each such read ends quickly.

**Options that lost.** Larger caches only move the limit. Reading on after the call has ended uses a line that nobody asked for. More patience alone lets a gateway that drips hold
every read. Being as patient with the second gateway lets it hold the read whenever the first has refused once.

**Cost.** Up to 64 readings stay in memory, with the pages that they point into. One that has rested for 10 minutes is dropped when the next begins. Beside a gateway that hangs, Go's reading in
the test takes 18 s, and took 17. A new process begins again, so the command line needs a `--timeout` that is long enough.

**Tests.** `TestReadingASilentChainsPastOnAThinLine`, and in TypeScript "a reading that ran out of time goes on where it was" and "calls for the log that share a thin line".
`TestASlowGatewayCannotKeepTheLogFromAClient` passed before too, and guards what the 2 s were for.
