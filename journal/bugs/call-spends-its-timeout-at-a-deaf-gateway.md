# Go spent a call's whole timeout at one deaf gateway

**Found by** a test of the clients. One of two gateways was cut off from the other nodes, and kept its heartbeat.

**How it showed.** `history`, `lookup` and `fetch` with a timeout of up to 10 s said that no gateway answers (that test's figures). Reads and submissions worked.

**Cause.** The rule that [a wait leaves half of the timeout to another gateway](congested-gateway-takes-the-timeout.md) was kept only on the stream. A call got 15 s or all that was left, and a context's
deadline did not count.

**Fix.** While other gateways are untried, a call gets at most half of what is left of `Timeout` and of its context. With 5 s, `history` and `fetch` then took 2.6 s, and `lookup`, which makes two calls, 5.1.

**Options that lost.** A patience of a few seconds would cut off calls that are slow everywhere, such as a fetch from an archive, and could leave the deaf gateway as the last resort. Asking a second gateway
beside the first, as TypeScript does, needs every kind of call to be safe to run twice at once.

**Cost.** With several gateways, a call that needs over half of a short timeout at each of them now fails.

**Left.** With the default timeout each call still waits the 10 s after which a deaf gateway gives up, and is then answered by the next.

**Test.** `TestACallLeavesHalfOfItsTimeToAnotherGateway`. `TestALookupDoesNotWaitOutAGatewayThatIsCutOff` is expected to fail.
