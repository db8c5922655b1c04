# Failures that da203992 left unexplained

## Callers without a key made payments time out (fixed)

Five addresses each kept 4,096 slow calls open at two gateways that require a key, and repeated each refused one after 100 ms. With all processes on three cores, one of ten payments
with a key got no answer in 5 s, in two runs of three. None was refused, so the room for calls was not the cause. The gateways spent the cores on refusing.

| on a busy machine | runs | the slowest of ten payments | CPU time of both gateways |
|---|---|---|---|
| as it was, in the run that passed | 1 | 4.0 s | 50 s, in a run of 32 s |
| the callers on a fourth core | 2 | 0.7 and 0.8 s | 23 and 24 s, in 17 |
| the callers wait 2 s after a refusal | 2 | 0.2 and 0.3 s | 7 and 8 s, in 15 or 16 |
| **each refusal delays its connection's next read by 5 ms** | 5 | 0.2 to 0.6 s | 9 to 13 s, in 14 to 16 |

To answer a refused call late was not built: it would hold the memory that the limit is there to bound. A trusted proxy's connection is not slowed, since callers share it, so the proxy must limit
such a flood. Calls that are refused for another reason, such as a wrong key or a caller's own quota, are not slowed either.

## `unanswered:chain_lagging` in `hot-chain-lags` (fixed)

A client resent an overdue bundle, the lagging chain refused the copy, and its signer's next call on another chain went ahead. To keep the sender's order, the client then ended the bundle with that refusal,
though its first copy might be ordered. With [a signed order](senders-order.md) it pursues such a bundle to its outcome.

We shortened the workload to 26 s, with 10 s of slowness and 4 s of isolation, and ran each version three times in turn on 32 cores. These count only exposed submissions, of which a run had 103,000 to 122,000.

| | da203992 | with lanes |
|---|---|---|
| `unanswered:chain_lagging` | 2, 3, 0 | 0, 0, 0 |
| `aborted:overtaken` | none could be | 60, 102, 31 |

The second row is calls that reached the log after a later one, and would have run late before. No submission that was not exposed was overtaken.

## Four seeds of the simulator (open)

All four fail at da203992 in the fast build. All pass now, but only because a seed gives another run once the code changes. So did 3,000 new seeds from 98,000,000, which says little of faults that
showed about once in 7,000. None loses data or gives a wrong answer.

| seed | cause, from [the earlier traces](seeds-past-a-bound.md) | when this was written |
|---|---|---|
| 97,015,682 and 97,015,772 | A gateway [takes slow reports for a hot key](bugs/slow-reports-look-like-a-hot-key.md) | It still does: its test has 181 of 200 bundles refused |
| 95,002,069 | A lying chain's bundles hold keys until their deadline, so the gateway lets few in at once. One was refused 27 times, saved in slot 465, and ended just past the simulator's 20 s | That pacing is unchanged |
| 97,010,800 | Traced since: a leg was placed in slot 118, waited for keys, and said yes in 209. Its report took 30 slots where `longestWait` leaves 20, and missed the deciding leg's last turn by one. The `timeout` is true | That rule is unchanged |

The first three needed a gateway that knows whether a bundle waits for a key. [Tickets](tickets.md) have since replaced that pacing. For the fourth, only a wait that leaves the whole report age is safe. That would abort this bundle too, as `conflict`, along with all
others that wait over 40 slots and now commit. So we left the rule, and did not loosen the check.

## A bundle expired on a network of 400 chains (open)

[The cause is still not known](unexplained-expiry.md). The test passed 30 more times, three at once on two cores, in 10 to 13 s each.
