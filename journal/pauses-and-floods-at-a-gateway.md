# A gateway refused work because of its own pause, or of another chain's flood

Two faults of admission, and what a redesign of it must know. All figures are from four cores.

## The gateway's own pause

**How we knew.** One goroutine set a price 600 times while both gateways were frozen for 3 s. In three rounds the gateways refused 1,876 calls as
`unavailable`, and in one round 59 calls ran after a later one.

**Cause.** Two rules took the pause for an outage. `Control.stalled` saw that nothing had been saved for a second. Then `lateness` saw slots arrive over a second
late, while the gateway read those that it had missed. Both end within a few slots, so the gateway refused the head of what had piled up, and took the tail.

| option | result |
|---|---|
| Leave the pause out of `stalled`'s second | Not built. It leaves the second rule, which then refuses the middle of the queue |
| Never refuse while behind | Not built. A gateway that returns from a long isolation would hold calls that another gateway could serve at once |
| **After a late turn, submissions wait in order while the gateway is closed, for up to a second** | No refusal in three rounds, and all 1,800 calls committed in order |

The gateway asks for a turn every 300 ms, so a turn that comes 300 ms late is a fact about itself. The price is that a gateway which wakes into a real outage says so a second later.

## A bystander beside a flood of large submissions

**How we knew.** `TestFloodsSpareOtherChains/large` failed on a crowded machine. We ran five or six copies at once beside eight busy loops, and logged each refusal.

| | runs | runs that failed | runs with refusals of the bystander | its refusals |
|---|---|---|---|---|
| before | 47 | 2 | 12 | 1,002, without those at the gate |
| after | 60 | 0 | 0 | 0, with those at the gate |

Another 60 runs without the log passed too.

**Cause.** The flood and the bystander are one caller, since they share an address. Saving was late, so the gateway's window narrowed to 2,048 while it held 2,100 to 6,500,
nearly all of it the flood's. The rule that spares a caller's other chains knew the heavy chain only once *that chain* had been refused. If the bystander came first, or the flood had ended,
the caller counted as full. Once the bystander's own chain was named as the full one. Most refusals were retried with success. We suppose that the others
came after seconds of `unavailable` had used up the client's 3 s of retries.

**A wrong guess.** We first suspected the quiet chain's own window, and the rule for late turns. The log showed neither: that window was open in every refusal that we read.

**Fix.** Each pair of caller and chain has a reserve: an equal share of the narrowest window, and at most half of it. It is worked out from what the window holds, and remembers
nothing. The window, the bursts and the gate all honour it. The gate reads a submission's header once its caller's room is used up, which also ends
[its known fault](bugs/late-turn-refuses-all-chains.md).

## What a redesign must know

- A limit can fall below what is held. So fairness must come from what each party holds now, and not from who was refused.
- The gate, the bursts and the window each decide about the gateway's room, and each needed the same fix. It should be one decision.
- A caller is often many programs. Fairness between its chains matters as much as that between callers.
- To refuse one of a sender's calls and take the next is costly, since the first is then [overtaken](senders-order.md). A queue for each sender should refuse from its tail.
  A gateway sees each leg's lane and number, so it could also go on refusing higher numbers until the refused one is back.
- Time in which the gateway did not run is no evidence about anybody else. The waits in ramps and at hot keys still count it.
- `overloaded` without a chain makes a client pause all its traffic to that gateway. Name the chain whenever one chain is the cause.
