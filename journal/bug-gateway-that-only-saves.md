# The Go client stayed at a gateway that saved, and gave no outcomes

**Found by** a review of ordering, on real processes. The figures of the fault are that review's.

**How it showed.** One of two gateways was cut from two of a chain's three executors. With a timeout of 3 s, none of 200 bundles was
answered. With 6 s, 30 were.

**Cause.** A saved submission stayed at its gateway until a bundle's deadline must have passed, about 5 s, whatever the caller's timeout.
And a gateway is avoided only when another does better, but no other was given anything.

**Fix, in part.** The first gateway keeps a saved submission for at most half of `Options.Timeout`. The other's outcome then has the first
avoided. With 3 s and with 6 s, 200 of 200 committed.

The TypeScript client does not have the fault, by reading: it tries a second gateway 0.8 s after "saved", and keeps the first attempt open.

| rejected | why |
|---|---|
| move every saved submission after a short wait | the Go client has one attempt at a time, so all bundles of a chain that is down would go to and fro, and use up the budget for resends |
| move one submission as a probe | likely the whole fix, unless the gateway serves other chains well. It changes what every client does while a chain is down, and there was no time to test that |

**Cost.** With a timeout under about 10 s, a submission that waits for half of it is sent once more, within the budget for resends. With
a chain down and a timeout of 5 s, bundles were still answered as aborted.

**Left.** With a longer timeout, outcomes come up to 5 s late. A context's deadline does not shorten that wait.
`TestAGatewayThatOnlySavesIsLeftSoon` is expected to fail.

**Tests.** `TestASavedSubmissionTriesAnotherGatewayWithinAShortTimeout`, `TestAShortTimeoutResendsASavedSubmissionOnce`.

**A cost that a test of this found.** With a timeout of 3 or 4 s and a chain that paused until its last second, three submissions
ended in `timeout` that the first gateway would have answered. By reading, the client had left that gateway, and was backing off from
another's `chain_lagging`. The fate is then told as unknown, which is true. It has no test, since the tests' gateways cannot answer later.
