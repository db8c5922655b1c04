# A lying gateway could leave outcomes out of a filtered watch

**Found by** a reading of the manual against the fault model, which lets every gateway lie. A follower of an account passed a payment without an error, and its cursor moved on.

**Cause.** A Merkle proof shows that an outcome is in a span, and not that the others do not match. Mere progress had no proof at all.

**Fix.** In both clients, a span of an account gets its outcomes from the account's signed history before the caller sees it. The watch only says when to look, so a liar can delay an outcome until
the next empty span. A follower of events alone gets the whole chain, and filters it itself.

| option | why it lost |
|---|---|
| Check against history now and then | The caller has stored a cursor past the gap by then |
| Watch through two gateways | Both may lie |
| End as `unverified` at a difference | History has the right answer, and a slot's pages can come from several gateways |
| A tree of each span by account and event | It changes bytes that installed clients verify, and an idle watcher would need a proof of absence for each slot |

**Cost.** A page of history for each span: a round trip and a barrier more for an outcome, and [a page now and then from an idle follower](idle-followers-overload-history.md).
`Filter.Unproven` and `verifyComplete: false` give the former behaviour, and the benchmark uses that.

**Tests.** `TestAFollowerWithAFilterMissesNothingThatAGatewayLeavesOut`, and "a gateway that leaves outcomes out" in TypeScript's `liars.ts`.
