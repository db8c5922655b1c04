# A gateway that was behind gave final refusals

**Found by** tests of the gateway, the clients and the operator's tools, each with one gateway cut off.

**How it showed.** It said `unknown_chain` of a registered chain, and `change_refused` ("0 are up") of a valid change, and it blamed a chain's executors
for its own deafness. By reading, it also said `chain_suspended` after a resumption and `expiry_too_far` with a slow clock. No client tried another gateway.

**Cause.** Each of these asked only whether the gateway had once joined the log.

**Fix.** `view.Current.Vouch` turns every refusal that rests on the registry, the clock or a chain's silence into `unavailable` with no chain named, unless
the follower is current. A change of the registry passes a barrier before it is judged, and again before silence counts against a node. So fitness
is asked for at a fresh slot. A storage node whose receipts reach the log meanwhile does not count as gone, though this gateway cannot hear it.

| option | why it lost |
|---|---|
| `View.Ready` | it compares with the wall clock, so 3 s of skew would hide every true refusal |
| a barrier before every such refusal | exact, but submissions and names are judged outside events, and bad input would cost a round trip to the sequencers |
| refuse `Registry` too | nodes learn of hand-overs there while the log stands. Its reply has a header, whose age clients can judge |

**Cost.** While the log stands, a wrong chain's name gets `unavailable`. A change takes one more round trip, and is `unavailable` after 3 s without a
quorum of sequencers.

**Left open.** For the first 4 s of a cut a gateway still counts as current. Clients have to ask another gateway for that time.

**Tests,** in `internal/gateway`: `TestAGatewayThatIsCutOffGivesNoFinalRefusal`, `TestAGatewayThatGoesDeafDoesNotCallTheNodesUnfit` and
`TestAStorageNodeThatOnlyOneGatewayCannotHearIsNotGone`. In `internal/api`: `TestAGatewayThatIsBehindDeniesNoChain`.
