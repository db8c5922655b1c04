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
| let others join a group past a waiter whose own signer holds the key | aborts fell only from 3.8% to 2.5%, in the worst of eight seeds |

**Cost.** In that test the p99 of cross trades is 19 slots for 14, and that of orders on held books 7 for 6. With seven other seeds of its traffic,
four had cross trades that aborted as `conflict`. The worst had 3.8%, and none before the fix. That model has no gateway to pace them. The likely cause is
that its bundles may have another signer on each exchange, which the chain with the book cannot see.
While a chain is down, a bundle that conflicts on a contended chain with its sender's earlier one for the dead chain aborts after 30 slots.
A call that was ordered under version 2 may have overtaken, as it could then.

**Tests.** `internal/resolve/aside_test.go` has each case. `checkSenderOrder` judges the legs of contended chains in all random schedules.
