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

**What remains.** Clients verify that the bundle aborted at the copy that they are shown, and not that it is the first, which
would have each of them read those sections. So a lying gateway can show a later copy's timeout, or an expiry, and a lying
chain can keep an honest gateway from looking. Whether the bundle committed is never affected. `TestALyingGatewayCannotShowALaterCopysEnding`
shows it, and is expected to fail.

**Tests.** `TestTwoCopiesForDeadChainsHaveTheFirstOnesEnding`, `TestAnAbortIsNotCalledExpiredAfterMuchOtherWork`.
