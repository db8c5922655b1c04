# A storage address that only gateways could not reach could not be undone

**Found by** a test of changes of members, after [sequencers began to check them](lying-gateway-skips-checks-of-members.md). No release had it.

**How it showed.** One of four storage nodes got an address that sequencers reach and gateways do not, and another died. Payments failed, and `member set --address` with the old address timed out.

**Cause.** A node that is out of reach may move with f + 1 others fit, and any other needs a quorum. The gateway and the sequencers each judged that by their own links.

**Fix.** If a move has not passed after a second, sequencers ask every gateway to call the node. If each that answers has tried for 2 s in vain, the node signs no batches, so moving it costs no quorum.

| option that lost | why |
|---|---|
| Believe the gateway that sent the change, or check no moves | A lying gateway could cost a quorum |
| Let a node always return to an earlier address | It may no longer listen there |
| Look for the node's receipts in the log | An idle network has none |
| Wait for a silent gateway, which may be the only honest one | We did at first, and any gateway that was down then held the move up. One that no sequencer hears gets nothing ordered, so it has no quorum to lose |

**Cost.** One new message, `AskContact`, which a gateway of release 0.4.0 takes for malformed. So during an upgrade, a move that waits can break such a gateway's links to the sequencers. A gateway that says it hears the node holds up such a move, until it is removed or the node is stopped. A liar that has kept a signed move can get it through while all honest gateways are down, as it can while the node is.

**Test.** `TestANeededStorageNodeMovesOnlyIfNoGatewayHearsIt`, and `TestAStorageAddressIsUndoneWhileAGatewayIsDown`.

The worry about gateways of release 0.4.0 was a wrong guess: they make no link to nodes of this release at all.
