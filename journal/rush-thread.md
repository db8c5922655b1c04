# Taking work off a busy chain's thread

**Problem.** In `rush-on-one-market.toml` the exchange's one thread of calls [had no slack](rush-at-the-limit.md). It needs 32,000 entries a second, and the aim was twice what it could do.
No result, root or fingerprint was to change.

## Where the thread's time went

This is from `perf` in a real rush on 32 crowded vCPUs, where an entry took 17 µs on a core. `BenchmarkPath/rush` has much the same profile.

| part | share |
|---|---|
| the application, with its reads and writes | 33% |
| counting verdicts, and promoting | 15% |
| forecasts and claims, with their runs | 13% |
| the thread's part of hashing and applying | 8%, and twice that by the clock |
| across all of those: maps by signer, position and id | about 10% |
| likewise: searching and moving sorted lines | about 6% |
| likewise: reading a promoted write's old value again | 4% |

**Roofline.** A warm order takes 5.4 µs, and a third of the entries are legs, which do more. So some 7 µs is the least for this application on one thread.

## Why entries run again

These are the 271,102 runs of 199,500 entries, at 700 a slot.

| run | for each entry | |
|---|---|---|
| the one that counts | 0.95 | a leg whose bundle fails elsewhere never runs |
| a trial of a call that waits in its sender's line | 0.27 | it ends at its first key, and takes 4.5% of the time, mostly to unwind |
| a forecast of a deciding leg | 0.07 | 6.5% of the time |
| a first run that shows that the call has to wait | 0.06 | |

So only 0.13 runs an entry are whole and wasted. **None was removed.** Each one's fuel is in its item, and so in the digest, and a run at a later turn meets another book. Only new rules could leave them out, for about a tenth of the
thread's time. That did not seem worth a change to the order of a sender's calls.

## The changes

The figures are the thread's processor time in a copy of `BenchmarkPath/rush` that decodes on another core. One process differs from the next by a fifth, so small changes were switched on or off at random for each
slot, over 16 runs. Those have a standard error of 0.2%.

| change | gain by itself |
|---|---|
| **Each item points at its sender and at the call that it waits behind.** Legs and timers lie in calendars, and woken calls are sorted once. Cells keep a value's size, and a counter, from slot to slot | 13.3 and 13.4 µs to 11.5 and 11.5. The size alone is 1.6%. The others were not timed apart |
| **With a queue, a slot is hashed beside the next** (`SealLater`), from copies of the items that have changed | The thread spends 0.5 to 0.7 µs an entry on copies, where it waited 2.7 to 4 for hashes |
| Prefetching the stack across legs; woken calls; spare items; new entries; spare cells | 2.2%; 1.0%; 0.9%; 0.6%; 0.4% |
| A short way for integer fields in JSON | 0.4% |
| **Lost:** prefetching senders, their earlier calls, a waiting line, verdicts' legs, dropped cells, and more forms of keys ("Index senders and timers directly, and hash a slot beside the next") | 0.2% at most, each |
| **Lost:** reusing a promoted item at once; a checksum in each cell; a cache of JSON's plans (the same commit, and the next) | -0.2%; 0.3%; 0.1% |
| **Lost:** an item, its touches and its arguments in one allocation, for fewer misses of the TLB | Nothing in eight pairs. It was not committed |
| **Not taken:** unlocking the thread during a slot, so that Go's preemption does not put it to sleep | 17.2, 17.5 and 18.0 µs by the clock against 18.7, 18.5 and 17.9, on three executors of one run. But it then changed threads in half of the slots |
| **Not built:** adopting a slot that was run ahead | Running ahead took 0.05 cores at the peak, and nothing at the rush's full rate |

Together the calls take 0.61 to 0.82 of their old time, in eight pairs that shared two cores, with a median of 0.69. Digests were the same as the old code's for that traffic, and in every slot of 270 new random schedules under
versions 3 to 7 of the rules.

**Wrong guesses.** That the misses could be fetched ahead, which [an earlier study](rush-trims.md) had already refuted. Two of those changes showed a gain of a tenth in six pairs of processes, and none once
they were drawn by slot. And that hashing within one series of slots would do: under overload slots grow until a series has only one.

## Hashing beside the next slot

The next slot needs no hash of the last, unless it brings that slot's own report, and then it waits. A series that knows of a further slot leaves its last hashing to a `Work`, and the runner stays busy until the next series ends.

| other design | why not |
|---|---|
| Hash items in place, and claim each before it changes | Items change in dozens of places, and one that was missed would split replicas |
| Encode each on the thread | It reads every key, value and event, where a copy reads only the item and its lists |
| Always hash from copies | Without a queue that only delays the report |
| Longer series | The first slot's report would wait for all the others |

**Cost.** An observer of the runner may now be told of a slot while the replica is busy. The first version missed that the lookup of a slot's copies uses the replica, which the simulator's storms showed at once.
With a queue, provisional reads may wait for one slot more than their 50 ms.

## Together

"One market alone" is the rush's traffic with only three chains of payments beside the exchange, a `chain_skew` of 8, and 30% of bundles, all hot. It has 55,000 submissions a second, which is 1.7 times what the rush brings
the exchange, for 5 s. These ran in turn on 32 vCPUs with nothing else on them, with only these changes between them, and with the three trims that were later dropped. In brackets are the seconds that the vCPUs waited for
their host, for both workloads together.

| | before | after |
|---|---|---|
| one market alone: valid bundles committed | 67.0% (87), 78.5% (22), 81.3% (14) | 100% (80), 100% (12), 100% (3) |
| its worst 5 s | never, three times | 1,194, 793 and 516 ms |
| the rush, cut to 14 s: valid bundles committed | 90.0%, 100%, 100% | 100%, three times |
| its worst 5 s | never, 1,418 and 476 ms | 1,008, 340 and 379 ms |

The whole rush was not run, nor any on 24 cores, and the most that the chain can take was not found. On a machine that other work crowded, one market alone had 75.7, 70.9 and 75.1% committed before, and 77.6 and 92.5% after.
An entry took 19.8, 21.1 and 22.9 µs by the clock there, against 18.6 and 17.8. So twice the old capacity is missed wherever the thread has to share its core.

## What stands in the way

With the exchange alone at 55,000 entries a second, on a machine that other work crowded, it ran 54,000 with a queue of seven slots. These are shares of its time:

| on a core | waiting for a core | other waits within a slot | starting and ending a series | free turns |
|---|---|---|---|---|
| 0.53 | 0.24 | 0.06 | 0.065 | 0.09 |

So an entry takes 9.8 µs on a core, which would allow 100,000 a second, and the thread gets about half of one. Free turns serve provisional reads and snapshots of unresolved work, which stay on the replica. They cannot be rarer,
since a turn serves only 256 such reads. Of the time on a core the application has two fifths, and nothing else in it over a twentieth.
