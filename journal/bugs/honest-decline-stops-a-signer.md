# An honest decline stopped a signer on healthy chains

**Found by** a test of the clients on processes. It is the cost of [believing no decline](declined-by-a-liar-runs-late.md): the Go cases pass before f8645b48.

**How it showed.** One chain was suspended, so bundles with it and a healthy chain were declined. In Go, the signer's plain calls on the healthy chain then ended as `out_of_order`:

- for 118 s, after two bundles that `SignWith` had signed were submitted at once;
- until 58 s past the expiry, after one bundle with a salt and an expiry whose `Bytes` were taken.

In TypeScript, a stream of parsed copies kept getting `out_of_order` after a chain's stall had ended. That is older. We staged one way to it, with a decline, and did not trace that run.

**Cause.** A liar can keep what it declines, so a later call must keep that out. No position does so for calls in two lanes, or for one without a position. A parsed copy cannot be moved to another lane.
`Submit` calls that are open at once do not wait for each other, and each early signature has a lane of its own.

**What we tried.** The first two are in commit f6afeea3, and the next takes them out.

| attempt | why it lost |
|---|---|
| A device signs again in the lane of the calls that are open | It ends the first case. But any call that leaves while the device signs passes it, on a healthy network too: see below |
| `Send` signs stored bytes without a position again, at one | It ends the second case. But the stored bytes are then never those that are sent, which `TestBytesThatTheProgramHasSeenAreThoseThatAreSent` holds, and a fixed id can be used up as `overtaken`. Lines also needed a guard, or a call passed a copy without a position |
| A lane that is derived from the id, so that all come to the same bytes | Not built. Two processes that give the call up would both go on in that lane, and overtake each other |
| A device's `Submit` waits for other lanes, as `Send` does | Not built. Its calls would go one for each slot, on a healthy network too |
| Believing a decline again | A liar could run a call out of order, which is worse than a refusal |

The first attempt, in simulated time, with a gateway that saves all and a round trip of 50 ms. Each row is one run.

| callers | signatures without it | with it |
|---|---|---|
| 2, with five calls each, and a device that takes 1 to 10 ms | 10 | 18 |
| 16 | 80 | 258 |
| 256 | 1,280 | 10,616 |
| one call and a device of 20 ms, beside a plain call every 5 ms | 1 | 153, and it fails as `out_of_order` |

**Fix.** [The rebuilt order](../order-as-one-state-machine.md) keeps all open calls of a signer and chain in one lane, and a call keeps its turn while its device signs again.

**Tests.** `TestDeclinedCallsThatWereSignedEarlyHoldUpNoOther`, and `TestADeviceSignsEachCallOnceHoweverManyRunAtOnce`.
