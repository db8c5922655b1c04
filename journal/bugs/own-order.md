# A sender's earlier bundle overwrote her later calls

**Found by** a test of the clients' record, and one of execution. Alice offered a card for 10 in one bundle, and for 5,000
in the next. The second committed first, and the card stayed at 10. The first test saw it in 14 of 1,332 such pairs under load.

**Cause.** Only a call that waited was in its sender's line, and a leg left the line by three routes while it could still
take effect. The property test judged only transactions.

| route | fix, under version 3 of the rules |
|---|---|
| a later leg joined the earlier in a group, which commits in the order of its verdicts | no group has two legs of one signer on a contested key |
| a deciding leg left the line until its turn, on any chain | it forecasts its keys by a rehearsal, and later calls that conflict on one wait. On a contended chain transactions do not |
| a leg that said no ran again after a missed report, or a full one, and then succeeded | it repeats its no. If stacked work was undone, the no may rest on that, and becomes `conflict` |

Reading for more gave a fourth. A later call may pass a holder because their keys differ, but the holder's keys can change
when it runs again: in a wider group, or after a missed report. Such a holder is marked as overtaken. It then keeps to its
keys in any trial, and says `conflict` if its report is missed. `order.go` has the whole rule.

**What lost.**

- Forecasts on contended chains too, with no further rule: cross trades then aborted. [A later fix](parked-legs-out-of-order.md) found the rule.
- Keeping a parked leg in its sender's line, which was the first fix. A review showed what the line's broad rules then did: past 128 waiting calls
  every later one waits, so 736 of one signer's 2,000 independent bundles aborted (the reviewer's figure). And any two calls that use more than counters wait for each
  other, so a dead chain aborted its senders' bundles on other keys. Forecasts are indexed by sender and key.
- Aborting every overtaken deciding leg that leaves its forecast. On an order book that was 5% of valid bundles, with no fault. A leg now aborts only for a key that a later call has used.
- Leaving a parked leg without claims: it would hold up every call of its sender for up to 120 slots.
- Rehearsing it with its open amounts at zero, as the first draft would have. It is rehearsed with their upper bounds.

**Cost.** One sender gets one leg a round through a held key, where it got twelve. With groups of two, 64 callers that shared a
signer ended 175 bundles in 300 slots, and over 290 with a signer each. A deciding leg that a later call of its sender has to pass runs
twice, and aborts as `conflict` if it comes to need a key that a later call of its sender has used. After an
outage longer than the report age, some bundles abort as `conflict` that would have committed.

**Tests.** `internal/executor/resolve/order_test.go` has each route. `checkSenderOrder` judges legs in all random schedules, by the keys
that a serial run uses. All of these fail with the rule turned off.
