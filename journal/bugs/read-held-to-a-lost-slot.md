# A read was held to a slot that a recovery had lost

**Found by** a test of recoveries beside running clients. After one that lost a change of the registry, their first reads from honest gateways ended as `unverified`.

**Cause.** A default read must be no older than the newest slot that its client had seen as it began. If the client learnt of the new era during the read, that was a slot of the lost log.

**Fix.** In both clients, that bound holds only in its own era. History already lowered its own.

**Cost.** None.

**Tests.** `TestAReadIsNotHeldToASlotThatARecoveryHasLost`, and the last of `read.test.ts`.
