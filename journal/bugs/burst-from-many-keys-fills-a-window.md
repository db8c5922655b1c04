# A burst from many keys filled a slow chain's window, and shut its callers out

**Found by** `TestASlowChainShedsOnlyItsExcess` on starved cores, after [the fix for one sender](one-sender-crowds-out-its-chain.md).

**How it showed.** The log all but stood for seconds, and then gave the chain over 6 s of work at once. Until that had run, the chain was stopped
for everybody. In the gateway's model, 6,000 calls from as many keys did the same to another caller.

**Cause.** An open window takes 12,000 legs before any is late. Only a sender started small, and keys are free.

**Fix.** A gateway lets 256 legs be in flight to a chain, or what the chain has lately run in about 0.7 s if that is more. Steady traffic and its
hiccups never reach that. What a caller has past its share of it waits in the gateway, where its senders take turns. A flight that comes back promptly raises the limit up
to sixteenfold. The windows count what waits when they judge a new arrival, so a flood is refused about as soon as before. While a long burst
drains, one new submission may join for each two that leave, or the caller's other work would be refused until the end.

| option | why it lost |
|---|---|
| a smaller open window | a burst of 10,000 is legitimate, and must not depend on retries |
| refuse what has waited a second | the same, on a slow chain |
| a limit for each caller | addresses are nearly as free as keys, and it is the chain's speed that is unknown |
| count only saved work | the lump builds up before anything is saved |
| let each prompt leg count four times | the first legs of any flight are prompt, so a slow chain got too much. And behind a slow log it grew too slowly |

**Wrong guesses.**

- That the windows could be left alone. They took the rate of work that was being held back for a capacity, and refused a steady 4,000 a second
  while saving took 550 ms. They now foresee nothing from a time in which most work waited for a chain without a queue.
- That all in a chain's window is in front of new work. Transactions that the chain has run, and that wait for a held key, used up the limit, and held back
  their caller's unrelated work. What a report covers no longer counts.
- That a neighbour's refusals at the start of a flood came from the new limit. While a first backlog drained, a narrowed window divided the short queue
  that it held by the long delay of the old one, and so took the chain for a quarter slower than it was. The old code passed by the timing of its samples. It
  now skips such samples, and no neighbour is refused at any of 99 capacities.

**Measured.** The test ran on two cores beside 32 busy loops.

| code | cases that passed |
|---|---|
| before | 8 of 10 |
| after | 10 of 10 |

On four cores, the traffic of `peak.toml` at 1,200 a second had no refusal and a p99 of 440 ms before, and 445 ms after. Two chains with 5,000 a second
from a cold start had no refusal either, and a p99 of 299 to 546 ms before, and 223 to 394 ms after, in three runs each. The full peak was not run.

**Cost.** A burst of up to 4,000 on a quiet chain takes one more round trip, and a larger one two. One that waits for a chain that is then flagged is refused,
where it would have waited in the log. At the start of such a burst another gateway's callers can still be shed briefly, as at the start of any flood.

**Tests.** `internal/gateway/admission/bursts_test.go`. `TestSafetyEventsGetPastALargeSlot` now warms its chains first, since a gateway no longer gives
2,600 bundles to a chain that has never answered.
