# A gateway that was behind gave final refusals

**Found by** tests of the gateway, the clients and the operator's tools, each with one gateway cut off.

**How it showed.** It said `unknown_chain` of a registered chain, and `change_refused` ("0 are up") of a valid change, and it blamed a chain's executors
for its own deafness. By reading, it also said `chain_suspended` after a resumption and `expiry_too_far` with a slow clock. No client tried another gateway.

**Cause.** Each of these asked only whether the gateway had once joined the log.

**Fix.** `view.Current.Vouch` turns every refusal that rests on the registry, the clock or a chain's silence into `unavailable` with no chain named, unless
the follower is current. A change of the registry passes a barrier before it is judged, and again before silence counts against a node. So fitness
is asked for at a fresh slot. A storage node whose receipts reach the log meanwhile does not count as gone, though this gateway cannot hear it.

That left the first seconds of a cut. So `unknown_chain`, `expiry_too_far` and `chain_suspended` also go through `Confirm` in `gateway/query`. It holds the refusal
until a barrier has passed, which shows that the gateway has every slot that was final when the request came. If the barrier fails, or the registry, the log's
time or the suspension has changed meanwhile, the answer is `unavailable`, and the client's next try is judged afresh.

| option | why it lost |
|---|---|
| `View.Ready` | it compares with the wall clock, so 3 s of skew would hide every true refusal |
| `Vouch` alone, which was the first fix | a gateway counts as current for about 4 s after a cut, and denied a new chain for that long |
| judge a request again after the barrier | it would have to be kept, and its sender's later calls would pass it |
| refuse `Registry` too | nodes learn of hand-overs there while the log stands. Its reply has a header, whose age clients can judge |

**Cost.** While the log stands, a wrong chain's name gets `unavailable`. A change takes one more round trip, and is `unavailable` after 3 s without a
quorum of sequencers.

A true refusal of those three kinds takes a round trip to the sequencers, and up to a quarter of a slot, since all that wait share at most four rounds a slot.
At first its round left with the next slot's reads, and `TestBadSubmissionsHarmNoOther` was given a second slot for that. It has one again, beside `TestRefusalsWaitForNoSlotAndShareTheirQuestions`.

**Tests,** in `internal/gateway`: `TestAGatewayThatIsCutOffGivesNoFinalRefusal`, `TestAGatewayThatHasJustBeenCutOffGivesNoFinalRefusal`,
`TestAGatewayThatHasMissedAResumptionDoesNotCallTheChainSuspended`, `TestAGatewayThatGoesDeafDoesNotCallTheNodesUnfit` and
`TestAStorageNodeThatOnlyOneGatewayCannotHearIsNotGone`. In `internal/process/api`: `TestAGatewayThatIsBehindDeniesNoChain`.
