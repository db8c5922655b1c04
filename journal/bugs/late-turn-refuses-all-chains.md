# A gateway whose turn came late refused every chain's work

**Found by** `TestASlowChainShedsOnlyItsExcess` beside 18 busy loops a core, after [an earlier fix](quiet-chain-is-shed-on-starved-cores.md).

**How it showed.** In 1 of 10 cases the bystander lost 75 of 2,702 calls as `overloaded`, though its client retried. A trace showed 93 refusals of its calls that had
waited 1.0 to 1.2 s for a turn, while the gateway's window held 975 of 24,000.

**Cause.** Whatever had waited a second for its first turn was refused, whoever sent it and however little the gateway held. On starved cores that relieves nothing,
since the calls come again. The rule is in 450da15 too, so the earlier fix did not bring it.

**Fix.** A late submission is refused only if its caller already has, for one of its chains, an equal share of the narrowest window: 2,048, divided among the
pairs of caller and chain that have work there. A gateway that is overloaded holds more than that, and sheds its heavy users as before.

| option | why it lost |
|---|---|
| refuse nothing for being late | the wait before the turn is the first sign of a gateway that lacks CPU time |
| spare the callers that have little | the flood and the bystander can be one caller |
| compare shares of what has arrived | once a flood's client backs off, the bystander has the larger share |

**Measured** on two cores beside 18 busy loops each: the bystander lost calls in 1 of 10 cases before, and in none of 24 after. In the last 12 we traced what was taken
after waiting over a second: 224 of the bystander's calls in one case, and none of the flood's.

**Cost.** After a late turn a gateway takes up to about 2,048 legs of each flood that it would have refused, and they are final that much later.

**Tests.** `TestAFloodThatStarvesAGatewayGetsNoOtherChainsWorkRefused` was expected to fail, and now passes. `TestAStarvedGatewayShedsALateFloodAndNotTheChainBesideIt` fails
without the fix too.

**Left.**

- The gate before the turn knows no chains. In the same case it refused 4 of the bystander's calls, when the flood had used up their caller's room in one long turn.
  To know a submission's chains it would have to decode it, which is the work that it exists to save. `TestAFloodInOneLongTurnDoesNotShutTheGateToAnotherChain` is expected to fail.
- The slow chain missed its share of 3.3% in 1 of those 10 cases, and in 3 of the 24, half of which had other tests beside them too. In two of the three, what committed had a median wait of 15 and 23 s,
  so the backlog outlasted the 4 s in which the share is counted. `TestASlowLogLetsNoLongBacklogInForASlowChain` is expected to fail.

**What lets so much in.** We traced 16 more cases, of which 2 missed the share. The backlog waits in the caller's burst at the gateway: in the worst case 4,568 calls, with at most 1,081 in the chain's window.
A burst may grow to the window's limit, which is 12,000 while that is open, until its oldest call is overdue and the chain is not prompt. But while saving is slow, the chain is tried with so little that it looks
prompt, and a call is overdue only after the time of saving and a second. So the burst takes several seconds of the flood, whatever the chain can run, and what has joined it is not shed later.

We tried these in simulated time only, and kept none. There the longest wait is 16 s, and 1.3 s beside a quick log.

| change | longest wait | other tests of admission |
|---|---|---|
| excuse none of a chain's delay for slow saving | 15 s | a quiet chain is shed |
| a burst is overdue though its chain is prompt | 10 s | pass |
| that, and without the time of saving | 6 s | pass |
| an open window of 500 | under 5 s | bursts that should be absorbed are refused |
