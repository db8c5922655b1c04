# Lean trains, and a vote for each beat's batches

**Problem.** At `peak`, [thrifty trains](trains-at-peak.md) gave the p99 of the fixed beat, and the target was 0.8 times that. [The first table](where-the-time-goes.md) showed that whole trains last a whole beat, and so run into each other.
Between machines it was worse: a train took 30 ms and held two beats' batches back, so bundles took 99, 167 where 9e40df52 took 77, 126. **The target at the peak is still missed.**

Lean trains have since [lost their paired runs, and are gone](modes-and-paired-trains.md).

**Method.** Times are p50, p99 in ms, of single runs with 6 s of load on 32 vCPUs. Only figures in one table are of one machine, and a machine's speed drifted by a tenth within minutes.
Storage made no packs unless it says so. The commit "Keep the variants of trains that were tried" has the switches.

## What was built

| change | why | its own gain |
|---|---|---|
| Under load, a block with batches has its own vote, and waits for a slow train for 3/8 of a beat at most | Transactions waited for verdicts, and batches for the train before | Transactions at `half-peak` took 27, 40, where an earlier run on another machine had 34, 49. Not timed between machines |
| **Lean trains:** batches run once, when final, and only blocks of verdicts run ahead | Running batches ahead gains 4 ms, but wakes 48 executors just as storage works | `half-peak`: 31, 46 on 13.3 cores, against 32, 52 on 13.9 for whole trains |
| The highest of a seat's last three readings sets the grid | A reading waited for the gateway's loop, so the busiest gateway sealed last | Gateways' times of sealing lay 0.1 ms apart, in place of 0.9 to 1.8 |
| An executor tells the leader when a final slot with legs gives no report. Only chains that a train still lacks count as late | A copy of a bundle has a hint and no verdict, so its train waited to the limit | Not timed by itself |
| A block waits 5/8 of a beat for a gateway, unless it is thrifty | 1.5% of batches missed their block, which alone sets a p99 | Blocks that lacked a batch fell from 2 to 10% to under 1% |
| Bundles' outcomes are signed ahead under load too, without a note if no call has run since a report | Final results take 5 to 8 ms, of which two fifths are the disk | About 2 ms at the median, for 0.6 cores. None was shown at the p99 |
| Slices count as in a row by time | With verdicts between them, executors asked to be woken for each timer | Not timed by itself |
| A machine that runs ahead glances at its load every 100 ms | A load's first second ran whole trains | Not timed by itself |

**Why no note is needed.** The note keeps a changed program from giving other outcomes for a block that became final. A report in that block or before it has the fingerprint of all open work, with its results.
If no call has run since, the rules alone fix the outcomes, and a replay that differs stops at the report. The journal's own note serves in the same way.

## Why the peak stays thrifty

| one machine | bundles | transactions | cores |
|---|---|---|---|
| 9e40df52 | 51, 78; 53, 83 | 31, 46; 33, 52 | 14.7 |
| thrifty | 51, 77; 49, 74 | 32, 53; 31, 47 | 14.4; 14.1 |
| lean, with a beat of about 17 | 45, 72 | 35, 53 | 18.0 |
| lean, with a beat of 20 | 52, 88; 55, 86 | 41, 64; 43, 64 | 17.7; 18.1 |
| the same, not signing ahead | 57, 102; 53, 91 | 41, 67; 40, 65 | 17.0 |
| lean, with a beat of 24 | 50, 79 | 39, 62 | 16.4 |
| the same, not signing ahead | 47, 74 | 36, 56 | 15.1 |

A faster machine gave lean trains 38, 70 on 16.6 cores. So they win up to 8 ms at the median, but their p99 is level with that of thrifty ones, on more cores. A lean train's cycle is 15 to 18 ms at the peak:
5 to 7 until the batches are final, 6 to 7 until the last report, and 4 for two more blocks. One train in ten overruns its beat, and then delays the next three or four. A thrifty one has 5 ms to spare in each beat, and under 1% of its bundles take a further block.

## What lost

| at `peak` | bundles | cores | why |
|---|---|---|---|
| Whole trains, with a vote for the batches | 52, 92; 49, 93; 76, 286, against 45, 82 without | 21 to 22 | The machine is full in every burst |
| Those with four processors for gateways and sequencers; with links read every 0.2 ms; with every push checked at once; with three blocks at most | 49, 105; 49, 93; 56, 113; 50, 102 | 21 | Whatever adds a wakeup loses |
| Whole trains with a beat of 20; the same, signing ahead with notes | 47, 73; 43, 69 | 16.9; 17.9 | Transactions took 46, 72 and 48, 75. The notes also delayed the votes' syncs, from 2.9 ms to 7.3 |
| A thrifty train with a trailing block of decisions; with hints too; with a beat of 20 | 71, 107; 60, 95; 62, 91 | 15.5; 15.5; 14.5 | The exchange needs 4.3 ms to run a block with batches ahead, so the cycle is 16.5 ms |
| Lengthening the beat to 5/4 of a lean train | | | It wavered between 16 and 20. Nothing needs it while the peak is thrifty |
| Keeping the highest reading of a clock, which sinks slowly | | | A clock that was set took seconds to follow |

## Wrong guesses

- That the executors' tail file caused the regression.
- That bundles which wait for a key set the p99. With a beat of 20, under 0.2% of bundles missed their whole train.
- That all standbys were at work. The standby's index differs from chain to chain, and the trace was read wrongly.
- That half of the machine was idle. Two vCPUs seem to share a core: from about 17 busy ones on, every step slows.

## What remains

- Adopting the run that was made ahead was not built. Lean trains run no batch twice, and at the peak the second run is 0.6 of the 3.8 further cores of whole trains.
- With packs on, `half-peak` took 43, 70. [The second table](where-the-time-goes.md#second-table-with-lean-trains-and-packs) has that, and the limit that was raised for it.
- A gateway seals 6 to 13 ms late once in a hundred beats. It needs three turns for that, and waits for a processor in each.
- A busy host's pauses were not isolated. While the host took 43 to 57 s from a run, 9e40df52 had 54, 413, lean trains 70, 393 and 64, 266, and whole ones 143, 694. Such a host now gets thrifty trains within 0.5 s.
