# Small calls that emit much ran executors out of memory, and open amounts passed the state's limit

**Found by** a test of execution. 20,000 transactions of 252 bytes waited for one bundle, and then emitted 31 KB each in one slot. All three
executors ended, again at each restart. And 7,000 legs with an open amount took a state with a limit of 16 MiB to 401 MiB.

**Cause.** Nothing bounded what one slot makes, which an executor holds about seven times over. Events had no weight, and each call could write
64 KiB without one. `backlog_bytes` counted a leg's effect, but a leg in a group or with an unknown amount keeps only its holds.

**Fix.** Under version 3 of the rules, each call's output is measured: result, events, writes, and the keys that it holds. A leg keeps that figure, or in a group
the most of any order. What passes 1 KiB counts toward one of two limits.

| limit | bounds |
|---|---|
| `outcome_bytes`, 16 MiB | the transactions that are final at once in one slot. Further ones wait for the next, and do not run until there is room |
| `large_call_bytes`, 48 MiB | all unresolved work, with its arguments. That can all commit in one slot too. Further calls abort as `busy` |

A write that replaces another of the same slot counts only for what it is larger, so a hot book costs its size once.

**What lost.**

- Weighing events as writes. The free weight leaves each call 26 KB, and lowering it would let anyone with a few heavy calls
  have ordinary orders refused.
- Aborting what a slot has no room for. That came first, and `TestSafetyEventsGetPastALargeSlot` showed it to fail a valid burst after it was saved.
- Changing what `backlog_bytes` counts. A restored chain computes that again, under whatever rules it has then.

**Cost.** About 800 legs that store 60 KB each can be open at once, where 4,400 could. Calls of up to 1 KiB are bounded only by their
number. In the first case the live heap now peaks at 216 MiB (360 MiB without the bundle), and in the second the state ends at 49 MiB. A slot of the older rules is
as large in a replay as it was.

**Tests.** `TestASlotsOutcomesAreBoundedAndLightOnesGoOn` and `TestLargeCallsAreBoundedHoweverTheyStayUnresolved` in `internal/executor/resolve`.
