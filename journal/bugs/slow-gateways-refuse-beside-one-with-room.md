# Slow gateways refused work while another had room

**Found by** [the peak on 12 hosts](../peak-for-minutes.md), in runs that are not mine.

**How it showed.** With two of three gateways slow, or one slow and one down, up to a tenth of the work failed as `overloaded`. With made-up gateways that save 10, 10 and 200 a second, 177 to 433 of 800 calls failed.

**Cause.** It was in the clients. A full gateway refuses in the name of a chain, so that only that chain's traffic pauses, and such a refusal was tried again at the same gateway.
The rule for slow gateways did not help. It leaves at most one of three, and none once any has refused.

**Fix.** A client gives a submission that meets such a pause, or that has been refused, to a gateway that has refused it nothing for 5 s. The Go client also keeps the full gateway at half of the requests that filled it, for those 5 s.
If the network is full, each gateway soon refuses, and traffic stays where it was. A lagging chain's traffic does not move, nor does a call that follows an unsaved one of its signer, or that may be ordered.

**What lost.**

| option | why |
|---|---|
| Leave two of three gateways that lag | Lag is judged against the others, so two slow ones excuse each other. And the third would get all their work, not just the excess (reasoned) |
| Turn away only from a gateway that has twice the open requests of another | A slow gateway refuses before it has so many. It was built, and a retry could go back to the full gateway until it failed |
| Have the gateway say whether it or the chain is full | It needs a new field, and installed gateways do not send it (reasoned) |

**Cost.** One comparison for each submission while nothing is refused. A chain that is full but does not lag is refused with the same words, so its calls can try each other gateway's queue once in 5 s.
A light client opens a connection for that, as it already did after a refusal that names no chain.
A gateway that stays slow fills again every 5 s, so some calls wait as long as before. This was not run on 12 hosts again. Where the sound gateway's loop is full too, work is still refused.

**Tests.** `TestNoWorkIsRefusedWhileAGatewayHasRoom`, `TestALightClientTurnsToAGatewayThatHasRoom`, `TestAFullGatewayIsSentLittleInVain`, `TestALaggingChainsCallsStayAtTheirGateway`, and the last of the TypeScript client's `overload.test.ts`.
