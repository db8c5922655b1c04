# Calls that the client could not sign ran after later ones

**Found by** a review of [what the clients' order left out](one-signer-in-several-lanes.md): bytes that were made elsewhere or ahead, outside signatures of parsed or salted
submissions, prompts that were all signed first, and calls at once through a TypeScript program's own transport. A gateway that froze with one had it ordered after the next.

**Cause.** Clients kept the order only by choosing positions, and did nothing where they had no choice.

**Fix.** Before a call leaves, the client holds the position in its very bytes against its signer's unsaved calls on each chain (`strays.go`, `lane_change.go`, `strays.ts`). If that would not keep one out, the
call waits until that one is saved. If that one has timed out or was cancelled, the call ends unsent as `out_of_order`, until the first is saved by a resend or has expired.

**Cost.** Such calls go one for each slot, for a signer and chain. One that is given up stops its signer there until it is sent again, or a minute past its expiry.
`ForOthers` opts out, as the EVM server and the benchmark do for what they relay.

**What is left, and why.**

| case | why |
|---|---|
| A liar declines a call, or calls it saved, and keeps it | Only a position or the expiry makes signed bytes harmless. Stopping the signer after a decline would turn each honest refusal under load into minutes. Proving each save first is possible, and was not built |
| A co-signer's leg | Built and taken out: an offer has no position so that it is not overtaken, so each blocked the next. Three tests of 0.4.0 on bundles with two signers failed |
| Commands at once | Two processes have no order of sending. Waiting for the lane's file would choose one, but a stopped command would hold up all others. [Built later](commands-at-once.md) |
| Prompts that were all signed first need a new signature once one is given up | They may be sent in any order without being overtaken, so none can keep another out |

**Tests.** The end of `client/order_test.go`, of which six cases were expected to fail, and `line.test.ts`. Its cases on the order now run both with calls that are given up and with calls on their way.
