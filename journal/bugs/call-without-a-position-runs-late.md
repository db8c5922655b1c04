# A given-up call without a position ran after its signer's later calls (partly open)

**Found by** [the rebuild of the clients' order](../order-as-one-state-machine.md), which knowingly gave this up to end a lock-out. A gateway could keep such bytes, and have them run after the signer's next call.

**Cause.** No signed byte of a later call could keep them out. So a client could only stop the signer until they expired, as 0.5.0 did, or warn.

**Fix.** Since version 7, a leg without a position stands below every number of a lane that its id gives (`wire.OwnLane`). It leaves no mark, so such legs still never overtake each other. When one is given up, both clients
enter a stand-in for it in that lane, and the existing rule does the rest: a key or a device signs its next call there, and a wallet is asked once more. No format changes, and nobody is locked out.

The stand-in's number first rose with the clock, which [let two processes overtake each other](stand-in-shares-a-lane.md).

| option | why it lost |
|---|---|
| A later leg lists the ids that it passes | Installed clients could not decode such a leg in a section, and wallets' typed data would change |
| One number keeps out all of a signer's legs without a position that expire earlier | It would abort offers and other processes' calls, which must not be overtaken |
| The client uses the id up, by sending it at a number that it has passed | An honest decline of that copy, as beside a stopped chain, locks the signer out again |
| Such a leg is in its own lane from the start | Calls of `Submit` that run at once would go one for each slot, on a healthy network too |

**What stays open, and why.**

- *The later call cannot get a position either,* or came as bytes in another lane. Nothing that either signer has signed then orders the two, so a chain that takes the second must take the first. The client can only send the second or refuse it until
  the first has expired, and an honest decline looks just like a liar's. To refuse is the lock-out, so it is sent.
- *Several are given up at once,* or one beside open calls with a position. A call has one lane, and can keep out only what is in that. This takes `Submit` calls that overlap, since `Send` lets one such call out at a time.
- *Parsed bytes in another lane come next,* as a test of the clients found. The line turns to their lane and forgets the stand-in, so a key's call after them does not keep the first out. A fix would keep the stand-in
  outside the line until that is free again, and was not tried. `TestACallWithoutAPositionThatIsGivenUpDoesNotRunAfterAKeysCallThatFollowsParsedBytes` is expected to fail.
- *The chain is still under version 6.*

So the error still says that the call may run late.

**Cost.** A chain hashes one more block and looks one lane up for each leg without a position, which is less than it does for one that has a position. Such bytes that are sent again after a later call now abort as `overtaken`, as others do.
A wallet's call that was signed at a position before the first was given up needs a new signature.

**Tests.** `TestACallWithoutAPositionThatIsGivenUpDoesNotRunAfterALaterOne`, which was expected to fail, with its twin in `line.test.ts`; three scenarios in `clients/order.json`; and
`TestOnlyItsSignerKeepsOutACallWithoutAPositionAndOnlyInItsOwnLane`. `TestACallWithoutAPositionThatIsGivenUpDoesNotRunAfterAnotherWithoutOne` is expected to fail.
