# The Go client spent its whole timeout at a congested gateway

**Found by** a test of the clients. One of three gateways had a line of 8 KB/s. With a timeout of 5 s, 28% of small payments ended in `timeout`.

**Cause.** Patience grows with a gateway's round trip and the recent time to commit, up to 10 s, and congestion raises both. Only the wait for a saved
submission's outcome heeded the timeout.

**Fix.** Any wait at the first gateway leaves half of the timeout to another. The same run then has no error, and its slowest payment takes 2.6 s.

**A wrong guess,** the report's and ours, was that the wait for an arriving reply was the cause. Narrowing that to a read's long answer changed no figure. It is kept, since it
would have been the next cause.

**With the default timeout** such a gateway's requests still took up to 10 s, since its own queue earned it patience. Patience now allows for a gateway's distance, and for the
shortest present round trip to any sound one. While one has a queue the idle ones are pinged too, so a queue on the client's own line still counts. In simulated time, beside a queue of 8 s, the slowest
submission takes under 2 s. With 3 s at both gateways, 40 submissions make 48 copies, and made 47. Ranking gateways by their delay was not tried: it would move a sender between them.

**Tests.** `TestAGatewayWithALongRoundTripLeavesTimeForAnother` and `TestASubmissionDoesNotWaitOutACongestedGateway` in `client`.
