# Queues that fed themselves

**Problem.** With a fifth of 4,000 submissions a second from 8 nearly empty accounts, a 3 s cut left valid work slow for
good. An outside client found it, and also that a dead exchange took its unrelated bundles from 112 ms to over 1,100
(neither measured here). `TestQueuesDrainAfterAStall` shows it in slots, with the real rules and applications.

**Cause.** A `Take` from a short balance waits for that balance's holders. Every later leg that paid the account yielded
to it, and that leg's sender's calls all waited behind it. Meanwhile their bundles held balances on other chains, where
more `Take`s waited. So waits made holds longer, holds made waits longer, and only the deadline ended either.

## Four rules, and what each does by itself

| rule | |
|---|---|
| bound | a leg waits for 30 slots in all |
| yield | an `Add` does not yield to a waiting `Take` |
| gains | a `Take` does not wait for what later bundles may add |
| line | a call waits only behind those of its sender that it depends on |

The p99 of valid bundles in slots, from the test with each rule switched on or off. It is 4 in a calm, or 6 with the slower
reports. The stall's figures start 3 s after it.

| rules | stall, 35% tight | stall, 60% tight and slower reports | while the exchange is dead; 3 s after | tight calls in the 60% case, p50/p99 |
|---|---|---|---|---|
| none | never | never | never; 119 | 183/never |
| line alone | never | never | 183; 191 | 189/never |
| gains alone | 4 | never | never; 157 | 179/never |
| yield alone | never | never | 2; 4 | 181/never |
| bound alone | 4 | 30 | 32; 4 | 17/never |
| all but bound | 4 | never | 2; 4 | 178/never |
| all but yield | 4 | 32 | 32; 4 | 18/never |
| all but gains | 4 | 6 | 2; 4 | 96/never |
| all but line | 4 | 6 | 2; 4 | 3/22 |
| **all** | 4 | 6 | 2; 4 | 3/20 |

The bound ends the feedback, the rule on yielding keeps valid work out of the queue, and the rule on gains lets the queue
itself drain. **A wrong guess** was that the sender's line carried the stall. It only passed on what yielding began, and
this traffic does not need its rule. That stays for a sender with a call that really is blocked, as the scripts in
`wait_test.go` have.

**Why 30.** At the patience, 20, both bundles of a deadlock would abort together. From 40 on, legs that merely wait count as
overdue, and get a healthy chain's bundles refused. The price is that a leg behind a slow chain's hold now aborts as
`conflict`, where it might have committed seconds later. Transactions hold nothing, and still wait until the deadline.

## A second queue, in the sequencers

With these rules `tight-accounts.toml` passed eight times in eight. But in two of those runs the bundles' p99 stayed at about
172 ms for good, against 62 before the cut. In the one examined, one chain's reports were all 110 ms late, which is seven slots.

A share goes to the next leader, who passed it on to four more. A report needs the one before it. So once a chain was a
rotation behind, each leader had just one report that it could use: its own from its last turn. Resends never fired, since
their timeout follows the usual delay. A share is now passed to a whole rotation. `TestReportsCatchUpAfterOneWasLate` stayed
exactly seven slots behind before that. Six more runs passed. Five had a bundle p99 of 63 to 71 ms, and one of 109, in which
saving was slow too. With the exchange cut off for 6 s, the other bundles' p99 was 58 ms, against 66 before (one run).

## What depends on what

A blocked call stops at its first held key, so its other keys are unknown. It is therefore rehearsed on provisional state,
with room in every counter. That costs one more run for each wait, and nothing for a call that does not wait.

The rehearsal is exact for a call that only counts, and a prediction for one that reads. So two calls that both read or
set keys always keep their order, even if they turn out to share none. A call that only counts may overtake on the
prediction. If the earlier call later takes another branch, it can find a counter changed, as by any other sender.

| rejected, by argument | why |
|---|---|
| trust every prediction | a call could miss what an earlier one goes on to write |
| remember the keys of all that overtook a call, and abort it if it meets one | exact, but the list grows with the wait, and groups would need it too |
| let the sender name what a call depends on | a new header, and programs that rely on order today would break unseen |

## Two contended chains

If a bundle has two legs and the other decides, a waiting leg prolongs no hold. It may wait 100 slots, in a queue of 96.
With 64 such bundles in flight none aborts, in `TestBundlesThroughTwoContendedChainsWaitTheirTurn`. The rate through one key
is no higher. With a third leg the queue is still 24, and what does not fit aborts after it is saved.

**Left.** [A false claim on an escrow](claims.md) can still block that chain's other payments, in two ways.
