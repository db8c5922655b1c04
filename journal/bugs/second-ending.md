# A resend got another ending than its first copy

**Found by** a test that checked its record of requests against the promises.

**How it showed.** Bundles aborted as `insufficient`. Sent again after their expiry, with their chains paused, 92 of 150 were
`expired` or `disputed` (the test's figures). Two copies for paused chains got timeouts at two places. Clients verified them all.

**Cause.** The log's proof shows that a bundle did not commit, and was also used for where and why. That is right only at the
first copy. The gateway looked for it in the newest 256 sections, ignored verdicts unless it knew a copy already, and did not
look before its own copy unless a verdict pointed there.

**Fix.** The earliest place that a verdict names is tried first. If no verdict and no chain's signed word tells, the gateway
reads all the chain's earlier sections in the period of validity, 16 at a time. It stops once nobody waits for the answer.

**Rejected.** Reading the oldest 256 instead, which only moves the hole. Giving no cause and no place unless the first copy is
established, which would take both from every abort that a dead chain causes.

**Cost.** Only while all of a bundle's chains are silent and none has voted. With the start time that clients sign, that is about
2 s of the chain's sections, shared among all bundles. Without one it is up to a lifetime of them.

**Clients believed any copy.** They verified that the bundle aborted at the copy that they were shown, and not that it was the
first. So a lying gateway could show a later copy's timeout, or an expiry, and a lying chain could keep an honest gateway from
looking. Both clients therefore read the silent chain's earlier sections themselves, oldest first, and give the ending of the
first copy that they find. The verdicts on it are among those that the proof has had them read. The log's place also outweighs
a signed one that has the same reason.

Refusing a proof that passes over a copy lost: an honest gateway that a chain has misled would never give another. Skipping the
search when a second chain signs the same place lost too, since that chain may be the liar. It was
[done for a while](a-gateway-and-a-chain-show-a-later-copy.md), and undone.

That costs a client about 2 s of the silent chain's sections once in an outage, shared among its bundles. For a bundle that was
built long before it was sent, or has no start time, it is all the sections since then, and the abort is told that much later.
The summary that a gateway gives over plain HTTP is still only its word.

**Tests.** `TestTwoCopiesForDeadChainsHaveTheFirstOnesEnding`, `TestAnAbortIsNotCalledExpiredAfterMuchOtherWork`,
`TestALyingGatewayCannotShowALaterCopysEndingOrAnExpiry`, `TestAChainCannotMoveTheLogsEndingToALaterPlace`, and "the ending is
the first copy's" in TypeScript.
