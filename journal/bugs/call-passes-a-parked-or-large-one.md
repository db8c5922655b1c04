# A sender's later submission passed an early, large or over-quota one in the gateway

**Found by** reading, after [the fix for bundles](call-passes-a-bundle-in-the-gateway.md), and then shown on simulated networks.

**How it showed.** One sender used one gateway, and the log had her submissions in another order:

- a call of 100 KB and a small one, with no fault;
- one whose expiry was a lifetime and 0.9 s ahead, which the gateway takes and parks;
- one that was valid by the gateway's clock but not by the log's, so that executors skipped it and it was batched again;
- those of a stuck lane after a quota was lowered. The first were parked, which made room under the quota for the last.

The manual promised order only from the log on. But it says that a sender's dependent calls keep their order, and nobody expects a
call's size to decide that.

**Cause.** The log keeps the order of one lane. Nothing tied together a sender's submissions in two lanes, or in a lane and parked.

**Fix.** The gateway links each sender's unsaved submissions on each chain. One enters a batch only when the one before it is saved, or is in
the same lane and valid by the log's time. Otherwise it is parked too. A small one follows an unsaved large one into that lane. What is
parked now goes straight into a batch, without a second check of its signatures, and waits for room in the gateway's window.

A `not_before` that is ahead of the gateway's clock is refused, as before, and holds up nothing. A gateway whose clock is ahead of the log can
still take one that is dated far ahead. If that is by over 2 s, later ones do not wait for it.

| option | why it lost |
|---|---|
| close the sender's line before admission | later ones may be with the checker already, or in the lane that gets stuck |
| one lane for all sizes | a flood of large submissions would delay every chain |
| wait at each change of size | a sender who mixes sizes would get one submission a slot |
| keep a sender in the large lane for as long as she has anything unsaved | after one large call a steady sender would stay behind others' floods for good |

**A wrong guess.** We took the parked ones to be in the order of arrival. Each lane checks signatures by itself, so they are not, and a mixed
stream moved one step a slot, with waits of 3.5 s. They are sorted now, and its longest wait is under 150 ms.

**On processes** one sender sent 600 numbered calls at once, some of 100 KB. With release 450da15 none ran in its turn, and now all do.

**Cost.** A large submission waits until its sender's earlier small ones are saved, about a slot, and so does the first small one after a run of
large ones. Each leg takes one more entry in a map until it is saved. A sender's submissions on other chains wait behind her bundle that is over a lowered quota.

**Not covered.** A refused submission loses its place, and two gateways know nothing of each other's order.

**Tests.** `internal/gateway/order_test.go`. Four of its six failed before; the others hold what must not wait or be dropped.

## Two ways that were left

**Found by** a review of that fix, on processes (the figures are the reviewer's).

**A resend.** The Go client cancels an attempt after 400 ms and sends it again. A slot in between dropped the parked submission, which nobody
watched, and the later ones went ahead: 5 of 10 pairs. Now a parked one that has a place in the order stays without a watcher. One that is over a
quota, or whose batch was abandoned, stays only if a later one follows it (no test of its own).

**An outage.** The first slot after about one outage in six had a time from before it. Plain calls then seemed dated over 2 s ahead, were
left out of the order, and joined it behind later ones. Now one is left out at once only if the gateway's clock agrees. Otherwise it
loses its place if a slot that comes a second later still finds it not valid. Trusting the gateway's clock alone lost: a fast one would let a
submission hold up others for over 2 s.

**Cost.** An early submission runs even if its client has hung up. At a gateway with a fast clock, one that is dated far ahead holds up its sender's
later ones for about a second.

A bundle that waits for a hot key, and two more ways, were [fixed later](resend-loses-its-place.md).

**Tests.** `TestAnEarlySubmissionKeepsItsPlaceWhenItIsResent` and `TestCallsKeepTheirOrderJustAfterAnOutage` failed before.
`TestAFastClockLetsNoSubmissionHoldUpOthersForLong` holds the limit of 2 s.
