# A resent bundle that gave way on one chain overtook its signer's calls on another

**Found by** a record of real clients under faults. Two of a chain's three executors were emptied, and two gateways were killed, while a TypeScript
client had a burst of 800 open. 304 of its transactions aborted as `overtaken`. In runs with only the gateways' faults, none of 180,000 submissions did.
The cause below came from reading, and then showed in tests of both clients.

**Cause.** A bundle that waits because of one chain gives way to its signer's later call on another. If it may be ordered already, it is owed its outcome, so it goes on
being sent. It left all its lines for that, also the lagging chain's. Once that chain was back, the bundle's own retry could come before the earlier calls that waited there.
The bundle aborted, as it had to, but its position made them abort too. No answer was wrong.

**Fix.** In both clients such a bundle leaves only the line in which it stands in the way.

**Tests.** `TestABundleThatGivesWayOnOneChainStaysInLineOnTheOther`, and its twin in `line.test.ts`.
