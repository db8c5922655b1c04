# A resent bundle that gave way on one chain overtook its signer's calls on another

**Found by** a record of real clients under faults. Two of a chain's three executors were emptied, and two gateways were killed, while a TypeScript
client had a burst of 800 open. 304 of its transactions aborted as `overtaken`. In runs with only the gateways' faults, none of 180,000 submissions did.
The cause below came from reading, and then showed in tests of both clients. It is not known to be that run's.

**Cause.** A bundle that waits because of one chain gives way to its signer's later call on another. If it may be ordered already, it is owed its outcome, so it goes on
being sent. It left all its lines for that, also the lagging chain's. Once that chain was back, the bundle's own retry could come before the earlier calls that waited there.
The bundle aborted, as it had to, but its position made them abort too. No answer was wrong.

**Fix.** In both clients such a bundle leaves only the line in which it stands in the way.

**Tests.** `TestABundleThatGivesWayOnOneChainStaysInLineOnTheOther`, and its twin in `line.test.ts`.

**What is left.** Such runs still have bursts of `overtaken`. Three senders made bursts of 800 or 2,500 calls, about a quarter of them bundles, for 130 s while nodes of every role failed.
One run before the fix had 488 among 190,000 submissions, and two after it had 673 and 204. In those two, a later transaction of the same signer had committed ahead of up to 171 earlier ones,
mostly within seconds of a gateway's pause or death. So there is a second cause, which has not been found.
