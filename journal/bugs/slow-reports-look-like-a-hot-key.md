# Slow reports are taken for a hot key, and bundles on free keys go one at a time (open)

**Found by** the simulator, in [seed 93,002,971](../seeds-past-a-bound.md#later-sweeps).

**How it showed.** After the faults had ended, a backlog for a contended chain drained at under two bundles a second, and one sender was told `overloaded`
for 20 s. The reports showed that few of those bundles had waited for a key.

**Cause.** A gateway took a commit for late after a third of the patience and two round trips, and each late one lowered its caller's limit. In that seed
this came to 6 slots. One report alone took 6, so each bundle with a deciding leg was late with every key free.

**The fix that we undid.** The log shows how long each chain's reports take. A commit is not late if it took no longer than the last reports of its slowest prepared leg
and of its deciding leg together, up to the patience. Where reports take less than the old bound, nothing changes.

**Measured** in simulated time, with the default parameters: one caller sends 600 bundles in 6 s, and reports are held up on their way.

| delay of reports | committed on free keys, before | after | on one hot key, before | after |
|---|---|---|---|---|
| none | 600 | 600 | 221 | 221 |
| 40 ms | 600 | 600 | 69 | 69 |
| 80 ms | 38 | 600 | 35 | 37 |

The rest were refused, and none aborted.

| option | why it lost |
|---|---|
| allow more round trips | they say nothing of a slow executor, and would hide real waits where executors run ahead |
| add the reports' time to the third of the patience | it would move the limit on every network, also where it is right |
| no bound at the patience | with reports 250 ms late and 40 callers on a hot key, 12 of 600 aborted as `conflict`, where none had |
| excuse such refusals in the check | the check had found a fault |

**Why it was undone.** A test of the fix, on processes, slowed a hot key's executors as a CPU quota would: stopped for 100 ms, running for 20. Their own slow reports then raised the bound to the whole
patience, so commits that had queued at the key counted as prompt and raised the limit. These figures are that test's, for one caller at 150 bundles a second:

| | with the fix | without |
|---|---|---|
| cases in which saved bundles aborted | 3 of 12 | none of 19 |
| cases with refusals as `chain_lagging` | 11 of 12 | none of 19 |

Without the fix about half as many committed. We first blamed it for aborts with 40 callers too, but those are [an older bug](slow-executors-overfill-a-hot-key.md).

An abort of what was saved is worse than a refusal that may be retried. Our own test of the other side had slowed only the reports' way, and not the executors. A sound fix must know whether
a bundle waited for a key, which its outcome does not say.

**Tests.** `TestSlowReportsAreNotTakenForAHotKey` is expected to fail. `TestSlowReportsHideNoHotKey` holds the other side.
