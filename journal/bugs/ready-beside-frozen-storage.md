# A gateway was ready beside frozen storage

**Found by** a test of gateways. `/readyz` gave 200 while no call could be saved.

**Cause.** It [went by its links](gateway-ready-without-storage.md), and a frozen node's link stays up.

**Fix.** It is not ready while its oldest batch without a certificate is 3 s old. Such a batch expires in the end, and if its callers have left, nothing takes its place.
So the gateway remembers it, and asks storage whether it would sign, until a quorum says so or signs another.

| rejected (reasoned) | why |
|---|---|
| forget the expired batch | the gateway would be ready again beside the same frozen nodes |
| wait for the next certificate | a balancer sends no call to a gateway that is not ready, so none would come |
| ask whether the nodes are fit | one that rebuilds is unfit for a long time, and signs all the while |
| count full disks too | every gateway would leave the balancer, and with them all reads and the refusal that names the cause |

**Without calls.** A gateway that got no call still did not notice. Now it asks the same question after 3 s without a certificate, so it is unready about 6 s after the freeze.
That costs an idle gateway one small message to each node of its group every 3 s, and a busy one nothing. Asking only when `/readyz` is polled would have made the first answer wrong each time.

**Tests.** `TestAGatewayIsNotReadyBesideFrozenStorage`, and `TestAGatewayWithoutCallsIsNotReadyBesideFrozenStorage`.
