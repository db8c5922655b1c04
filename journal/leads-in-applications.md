# Leads on applications and the resolution of bundles, and what came of them

Reviews had left these as suspicions. Those that have a file of their own are left out. "Read" means that we did not stage the fault.

## Tried

| suspicion | what we did | result |
|---|---|---|
| an audit of an older slot is taken for a loop | timed 10,000 reads of a view | [it shows](bugs/old-view-taken-for-a-loop.md) |
| a waiting call leaves its claims for a counter that a later call has changed | a script whose key depends on what it reads | [it shows](bugs/stray-call-overwrites-a-later-add.md) |
| lying chains fill a block's room for reports | gave a leader's pool two full reports of 1.5 MB from each of two chains, and an honest one, in each order of turns | the honest one was in the next block each time, since chains take turns. What such verdicts add to an abort's proof was not timed |
| a full state refuses calls that only pay out | cancelled an order of an account with no balance left | `state_full`, as documented: the refund makes a key. Nothing is lost, but the order can trade until the owner raises the limit. That is [fixed for new orders](bugs/full-state-blocks-a-cancel.md). [Some other calls](bugs/full-state-blocks-a-payout.md) wait in the same way |

Letting calls that shrink an entry pass the limit would not close the last: whoever fills the state can use up any such allowance too.

## Read

| suspicion | finding |
|---|---|
| waiting deciding legs keep their decoded arguments | `keep` drops them past 1 KiB, and shorter ones were decoded within `decodedRoom` |
| waiters on `payments` are decoded again at each wake; a heavy leg pays for each try | [every run is metered](bugs/unmetered-runs.md), and a leg that waits pays for no writes |
| a slot rewrites much of the state, or passes what a client gathers | `outcome_bytes` and `large_call_bytes` bound all but 1 KiB a call, and a client gathers 1 GiB. But [deletes were outside that](bugs/deletes-copy-the-state.md) |
| `settle` of a full round on a full state | the round that it deletes has room for each player's balance |
| the layout guard refuses a migration's repair | only one that changes a table's type. Earlier visits must do what they did anyway, so the failing entry goes to a further table |
| a leg's no is listed after the credit that would have covered it | an abort has no place in the serial order |
| an auditor cannot add a position from `positions` | the manual now says how |

## Still so, by reading

- A visit of a migration can fail on a value that a user has grown to near its limit. The owner then repairs the program.
- A raw key of a version without the bank, stored before the chain ever had one, becomes the bank's if no table declares its name.
- The recipe for a deadline stores whole seconds, so its hour can be up to a second short.

A review of the guard for passed calls left two more, on real processes. On a contended chain with `holds_for`, a later `Take` could make its sender's waiting transaction fail as
`insufficient`, where the manual excepts only bundles. [That is fixed](bugs/contended-take-passes-a-waiting-transaction.md). And a waiting transaction that strays aborts as `conflict` after over 1,024 later `Add`s to other keys, as the manual says.
