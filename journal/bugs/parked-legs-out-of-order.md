# A later call still overtook a leg that stood aside

**Found by** a test of the fix that keeps a sender's legs in order, on processes.

| how it showed | cause | fix, under version 3 of the rules |
|---|---|---|
| On a contended chain two bundles of one signer set 10 and then 20, and the key ended at 10. The manual lets only transactions overtake | a leg that waited there for its turn or for a book had no forecast | it has one. Later legs heed it, and transactions do not |
| A leg that was parked before the switch to version 3, or while its chain was contended, overwrote a later transaction | forecasts were made only at the moment of parking | a forecast is made when a later call of the sender is about to run |
| A leg that only counted in version 1 of its application set a key in version 2, over a later transaction | a certain forecast was never checked | a run that succeeds outside a certain forecast aborts as `conflict` |
| Of three bundles that read, read and wrote a key, the second aborted if the others had a leg on a dead chain | it was compared with sums that included later legs | legs are listed by key and mode, and the amounts of the earlier ones alone are added up |

**The first attempt on contended chains made cross trades abort,** and so did the second at first: 4.3% in `TestCrossTradesLeaveRoomForPlainOrders`.
A sender's second trade took its book on one exchange, and its deciding leg then waited on the other for the first trade, which still waited for another book.
So a book was held for the length of somebody's wait, and that fed itself. Hence one more rule: while a leg waits for a book, its sender's later bundles with the
same deciding chain take no hold but on counters (`aheadOnRoute`). That test then has no abort.

A later leg that waits on a contended chain stands aside as well. In its sender's line it would hold up her transactions.

| option | why it lost |
|---|---|
| let the later leg go, and abort the earlier | a busy sender's bundles on one book would abort with no fault |
| forecast at parking, and again at each change | a restored replica cannot see a change of its configuration, and each deciding leg on an exchange would run twice |

**Cross trades still aborted,** with 8 of 12 seeds of that test's traffic, and up to 6% of them. The guess was that a deciding leg waited on the other exchange, where its
bundle may have another signer. A trace showed no such wait at all. The hottest book is at about 85% of what its groups carry, and many of its rounds had only one to three legs. A leg that got the
book woke its sender's next call, in the middle of the waiting legs' turn. That call found the book held, and waited for it, which closed the group to all who came next.

So as a round begins, legs that have waited pass a call that must sit the round out anyway (`mayJoin`), and the chain's draining does not stop them either. No call passes one of its own sender.

| in the model, for each slot's waiting legs to pass | seeds with aborts | most aborts of about 1,300 | p99 in slots, the worst seed |
|---|---|---|---|
| nothing | 8 of 12 | 93 | 39 |
| transactions | 27 of 40 | 138 | 47 |
| deciding legs too | 2 of 40 | 8 | 34 |
| and draining | 1 of 40 | 8 | 34 |
| and a holder's next leg (**kept**) | 2 of 48 | 1 | 21 |
| release 450da15, which keeps no order | 0 of 40 | 0 | 21 |

Letting a leg that waits behind a transaction stand aside did not help, and would have given up some order.

On processes, on four cores of a busy machine, `cross-trades.toml` ran with 50,000 users, small submissions, and the same 400 a slot in slots of 200 ms. In two runs each, this code and 450da15
committed every valid bundle, with p99s of 1,869 and 1,086 ms against 1,052 and 1,016. At twice that pace the cores were full, and in one run this code refused 115 submissions as overloaded, and 450da15 none.

**Cost.** One sender gets one leg a round through a book, so a run of hers can still outlast a leg's wait. That model has no gateway to pace them.
While a chain is down, a bundle that conflicts on a contended chain with its sender's earlier one for the dead chain aborts after 30 slots.
A call that was ordered under version 2 may have overtaken, as it could then.

**Tests.** `internal/executor/resolve/aside_test.go` has each case, and `TestCrossTradesKeepUpWithOtherTraffic` two of those seeds. `checkSenderOrder` judges the legs of contended chains in all random schedules.
