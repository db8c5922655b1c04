# A gateway was ready without a quorum of storage

**Found by** a test of gateways. `/readyz` gave 200 while no submission could be saved, though the manual says that a ready node does its job.

**Cause.** It went only by the newest slot, and empty slots go on.

**Fix.** It also needs links to a quorum of its storage group. Its refusal of submissions lost as a signal: that comes only while a batch waits.

**Cost.** A balancer that goes by `/readyz` also takes reads away from such a gateway. Full disks elsewhere still do not count: `status` tells of them.

**Test.** `TestAGatewayIsNotReadyWithoutAQuorumOfStorage`.
