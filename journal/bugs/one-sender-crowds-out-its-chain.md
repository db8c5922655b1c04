# One sender's flood got its chain's other senders refused

**Found by** `TestOneSenderCannotCrowdOutItsChain` on processes, which failed now and then on crowded machines. Its share had been cut
to a tenth for that, and it still failed. A test of known leads then showed it on demand, with busy loops on two cores.

**Cause.** A trace of the chain's window showed it. On starved cores nothing was saved for 2 to 5 s, so no work was late, and the
open window took in 6,777 calls of one sender. They reached the log in a few slots of about 1,800 calls. The chain was silent for 3 s
on each, so it was stopped for everybody, for 13 s in all. Once the window had narrowed, it was also overfull for every sender of that caller.

**Fix.** A sender starts with 128 legs in a chain's window, and the rest of its burst waits in the gateway, in order. The limit doubles in a
round trip while its work is prompt, and settles where that waits about 250 ms. A sender that goes on while the wait is long gets
`sender_overload`. And in a window that one member overfills, its caller's other members may together hold as much as it does.

| option | why it lost |
|---|---|
| refuse a sender whose oldest saved work is late | our first guess. The backlog built up before anything was saved |
| refuse past the first 128, with no waiting | a burst of 10,000 from one key is legitimate, and must not depend on retries |
| let the limit grow until work is late, and leave the rest to the window | the window of another gateway then narrowed too, and refused 120 of 937 calls of its neighbours in the model |
| hold every sender to its limit | beside another caller's flood with free keys, a caller with one key got 27% of its share. So the limit binds only a caller with at least an average part |
| a limit in cost, not in legs | large submissions would start one at a time |

**Measured,** with the test's former share of two thirds, on two cores beside 32 busy loops:

| code | runs that passed | neighbours' calls that were refused after retries |
|---|---|---|
| before | 5 of 8 | 6 to 64% |
| after | 10 of 10 | none |

That share is restored. The share of `TestASlowChainShedsOnlyItsExcess` is not: on such cores its chain runs about 300 calls a second,
so a third of 1,000 cannot be served by any gateway.

**Cost.** One key's burst of n takes about log2(n/128) more round trips, after a calm second. One that waits for a chain that is then
flagged is refused, where it would have waited in the log.

A flood with many keys has [its own file](burst-from-many-keys-fills-a-window.md).

**Tests.** `TestOneSendersLumpDoesNotShutItsNeighboursOut`, where 598 of 937 calls were refused without the limit, and
`TestANarrowedWindowHasRoomBesideASenderThatOverfillsIt`, in `internal/gateway/admission`.

**A slip in the first fix.** A test of it, with no fault, found that a bundle waited only in the line of the chain where its sender
had a burst. Her later call on the bundle's other chain passed it, and spent its funds. A submission that waits now stands in the
line of each of its legs, and a bundle for a hot key waits for its sender before it takes its turn.
`TestNoCallPassesItsSendersWaitingBundleOnAnotherChain` shows it. A bundle that then waits for its hot key could still be passed, as in
450da15. [That is fixed too](call-passes-a-bundle-in-the-gateway.md).
