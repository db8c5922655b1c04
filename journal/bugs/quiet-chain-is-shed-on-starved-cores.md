# On starved cores a quiet chain's work was refused beside a slow chain's flood (partly open)

**Found by** `TestASlowChainShedsOnlyItsExcess`, which failed once in CI at a load of 90.

**How it showed.** A bystander on another chain was refused as `overloaded` for longer than its client retries. On two cores beside 24 busy loops that
happened in 1 of 8 cases, to 549 of 2,596 calls.

**Causes.** A trace of each refusal showed the first two, and a simulated network with slow links the third.

| cause | fix |
|---|---|
| All answers took 0.5 to 1 s. The quiet chain's window took that for a queue and narrowed, to as little as 26 legs, which shortened nothing | while a chain keeps up with the log, the time that saving takes is no reason to refuse its work |
| What waited for the slow chain used up its caller's room in the gateway's window, for all chains | its caller's other chains may together have as much, as they may in the window itself |
| The gate, which knows no chains, shut out all of a caller's work once the limit fell below its flood | it lets in the ninth that a flood for one chain leaves anyway |

**A wrong guess.** We first took the time of saving as the chain's own base. The slow chain's first flights then looked prompt, it was given far too much, and its share
failed in 2 of 6 cases. Only a flight that is prompt without the allowance shows room for more.

**Measured,** on two cores beside 15 busy loops each: before, 8 of 8 cases passed, and the bystander had 281 refusals that its client retried. After, 12 of 12 passed, and it had none.

**Cost.** While saving is slow, a slow chain that has not yet fallen behind in the log is shed later. In those runs it had committed up to 7,700 calls by the end, against 5,400.

**Left.** Beside 18 busy loops a core, 2 of 14 cases still failed. We did not run the old code there, so the fix may have a part in either.

- In one the bystander lost 1,499 calls as `overloaded`. A gateway that got no turn for a second refused what had waited that long, whoever sent it. That [is fixed](late-turn-refuses-all-chains.md).
- In the other the slow chain's share was 3.2%, where 3.3% is asked. The old code missed that share once too, beside 24 loops on two cores.

The gate also still refused 79 calls in one case that passed, and we did not trace whose. And beside 32 busy loops, or 24 that crowd on one core, the network can stay
`unavailable` for the test's whole minute. We saw that once before any change, and once with the wrong guess. It [ends with the starvation](unavailable-on-starved-cores.md).

**Tests.** `TestAChainThatKeepsUpWithASlowLogIsNotShed` and `TestAFloodForOneChainLeavesItsCallerRoomForAnother`, in `internal/gateway/admission`.
The slow chain's share has no test in simulated time.
