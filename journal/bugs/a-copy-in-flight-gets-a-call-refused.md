# A stranger's copies got the call beside them refused

**Found by** a test of [the refund for copies](replays-use-up-a-pass.md).

**How it showed.** A stranger sent a user's three committed calls through another gateway. A new call that came before their outcomes got `pass_used_up`, with a wait of 10 s, which no client retries by itself.

**Cause.** The gateway refused by a count that it did not yet know. Any leg in a batch may turn out to be a copy, and be refunded.

**Fix.** A call that finds its pass used up is parked while the pass has legs whose chain has not answered. It is then charged, or refused. Its signer's later calls wait behind it.
No more calls wait than those refunds would make room for, so an overdrawn pass builds no queue. Legs that are parked themselves do not count, since they may be behind the one that waits.

**What lost.** One waiting call for each open leg was built first, and refused two of three small calls beside a large copy. The rest is reasoned. A short `retry_after` while legs are open leaves the refusal to programs that do not retry. To wait before the check of signatures misses copies that arrive together with the call, since those are charged only after theirs.

**Cost.** Two changes of a map for each sponsored leg, which was not timed. Other legs pay a check for nil. A true excess is refused one outcome later, which beside a bundle that waits for a stopped chain is that bundle's deadline.

**Left.** The copy is still stored.

**Tests.** `TestCopiesTakeNoRoomFromTheCallsBesideThem`, `TestALargeCopyTakesNoRoomFromSmallCalls` and `TestNoMoreCallsWaitForARefundThanMayGetOne`.
