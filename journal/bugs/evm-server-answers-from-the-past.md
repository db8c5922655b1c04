# An EVM server said ready, and answered from the past

**Found by** a test of EVM chains.

**How it showed.** A new server on a busy chain was ready while its latest block was 23 s old. It gave old nonces, and no receipts for
confirmed transactions. A server that was cut off later stayed ready for ever.

**Cause.** The follower asked for the newest slot once, before it began, and the door never shut again.

**Fix.** The server runs laps, each to the slot that was the newest at its start. It opens after a lap of at most 2 s, and stays open only
while a lap and a span prove it within 15 s of the present.

**Rejected.** Comparing a block's time with the clock trusts that clock, and fails on a chain that the server may not tick. Failing only
`/readyz` does nothing for those who use one server.

**Cost.** In an outage of over 15 s the server refuses all requests, also for old blocks. It asks a gateway for the newest slot every 2 s.

**Tests.** `TestCatchingUpEndsOnlyNearThePresent`, `TestAServerAnswersOnlyWhileItIsNearThePresent`.
