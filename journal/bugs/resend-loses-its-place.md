# A submission lost its place at the gateway when it was resent

**Found by** a review of [the gateway's order](call-passes-a-parked-or-large-one.md), and shown on simulated networks.

**How it showed.** A client cancelled an overdue attempt and sent it again, and its sender's later call was saved first.

**Cause.** Each place where a submission waits had its own rule for dropping one that nobody watches.

| where it was | fix |
|---|---|
| in the queue for a hot key | it stays. A copy from the same caller with the same bytes joins it there, or in its sender's line, and so hears if it is refused |
| in a batch that expired, or parked over a quota, with nothing behind it yet | whatever has a place in the order stays until it is saved or expires |

A third way needed no resend. A call that seemed dated far ahead lost its place if a slot that *arrived* a second later still found it not valid, though
that slot could be an old one. The second is now the log's, and starts when a barrier has passed.

| option | why it lost |
|---|---|
| keep the first, and let the copy queue by itself | the first may be refused unheard, and the copy then follows the later call. Each copy also takes a turn |
| join by id alone | no signature is checked yet, so a forgery would get the true bundle refused |
| keep a place only for some time after a cancel | one more timer, and the same bug after it |
| forget an unwatched bundle once it is saved (the first draft) | its turn ended too soon: after a hang-up about 250 bundles went to a key that serves 30 a second |
| have it keep its turn for 40 slots (the second) | clients leave such bundles behind whenever they turn to another gateway, and would starve their own |

So an unwatched bundle is followed to its outcome, for as long as a turn can last.

**Cost.** A submission that the gateway has taken runs even if its client has hung up. One that was also sent through another gateway takes a turn at
both. After a quota is lowered, what was taken before uses up the new quota until it is saved or expires, watched or not. Each waiting submission takes an entry in a map.

**Not covered.** A refusal that falls between a cancel and its copy is not heard.

**Tests,** in `internal/gateway/order_test.go`. `TestABundleThatWaitsForAHotKeyKeepsItsPlaceWhenItIsResent`, `TestAResendHearsThatItsBundleHasLostItsPlace`,
`TestASubmissionWhoseBatchExpiresKeepsItsPlaceWhenItIsResent` and `TestCallsKeepTheirOrderWhileSlotsAreStale` fail without the fix. Three more hold the forgery and the hang-up.
