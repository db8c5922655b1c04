# The Go client stayed at a gateway that saved, and gave no outcomes

**Found by** a review of ordering, on real processes. The figures of the fault are that review's.

**How it showed.** One of two gateways was cut from two of a chain's three executors. With a timeout of 3 s, none of 200 bundles was
answered. With 6 s, 30 were.

**Cause.** A saved submission stayed at its gateway until a bundle's deadline must have passed, about 5 s, whatever the caller's timeout.
And a gateway is avoided only when another does better, but no other was given anything.

**The first fix** had the first gateway keep a saved submission for at most half of `Options.Timeout`. With a longer timeout, outcomes
still came up to 5 s late. And a test found a new fault: with a timeout of 3 or 4 s and a chain that paused until its last second,
submissions ended in `timeout` that the first gateway would have answered. The client had cancelled them there, and was backing off
from another's `chain_lagging`.

**Fix.** A saved submission that moves on is not cancelled at the gateway that saved it, whose ending still counts. Trying another thus
risks nothing. So while a gateway gives no outcomes at all, one of its saved submissions in each span of patience, about 0.4 s, tries
another as a probe. If that answers, the first gateway counts as stalled and the rest follow.

The TypeScript client does not have the fault, by reading: it tries a second gateway 0.8 s after "saved", and keeps the first attempt open.

| rejected | why |
|---|---|
| move every saved submission after a short wait | all bundles of a chain that is down would be sent twice, and use up the budget for resends |
| avoid the gateway only for the chain that it cannot hear | the choice of a gateway would need a health for each pair, for a fault that is rare and costs little as it is |

**Cost.** While a client's only chain is down, it resends two or three submissions a second. With a timeout under about 10 s, a
submission that waits for half of it is sent once more, within the budget for resends.

**A gateway that served other chains meanwhile** still kept the one that it could not hear for 5 s, since any outcome counted as progress. The client
now notes when a gateway last gave each chain's word, and probes for each chain that is quiet. If another gateway answers the probe, and the first has still
said nothing of that chain 120 ms later while others wait there, it counts as stalled. The wait is then under a second. Each chain that is down now costs its two or three
resends a second beside healthy ones too. The TypeScript client judges each submission by itself, and a test now shows that it waits 0.8 s.

**Tests.** `TestAGatewayThatOnlySavesIsLeftSoon`, `TestAGatewayThatOnlySavesForOneOfItsChainsIsLeftSoon`,
`TestAChainThatNoGatewayHearsCostsFewResendsAndMovesNoOther`, `TestTheGatewayThatSavedASubmissionIsHeardUntilTheTimeout`,
`TestASavedSubmissionTriesAnotherGatewayWithinAShortTimeout`, `TestAShortTimeoutResendsASavedSubmissionOnce`.
