# One mode for each view, one vote for a whole train, and paired trains

**Problem.** Seven predicates decided how a train ran, and [lean trains](lean-trains.md) had won no paired runs. At `peak`, a bundle with a deciding leg takes three beats, which makes a p99 of about 76 ms.
The limit is [10 to 20](where-the-time-goes.md#the-limit). **The peak's p99 has not moved.** Half of the peak is quicker, and its trains are cheaper.

**Method.** All figures are from 32 vCPUs (AMD EPYC), and times are in ms.

## Lean trains lose

These are whole runs of `half-peak`, in turn, with packs. The host's wait in seconds is in brackets.

| bundles; transactions; cores | first | second | third |
|---|---|---|---|
| with lean trains (0ff1cade) | 54, 97; 37, 68; 15.2 (39) | 49, 86; 35, 57; 15.1 (31) | 38, 92; 29, 56; 14.9 (1) |
| whole ones in their place | 47, 83; 34, 67; 15.2 (33) | 30, 62; 27, 40; 15.3 (0) | 32, 65; 28, 42; 15.5 (1) |

Whole trains won all three pairs, though the second was unequal. So lean ones are gone. A report still has their flag, and repeats the other one in it, so a sequencer of 0.6.0 leaves them too once most executors are new.

## Modes

`consensus/mode.go` has five modes and a table of their waits. `thrifty`, `lean`, `wide`, `loaded` and `hinted` became that. Two facts stay apart, since each can hold in any mode: whether a late bundle leaves room for a
further slot (`hasRoom`), and how far votes may run ahead after a spoilt view (`lastAhead`). A thrifty sequencer used to wait in its own way after another's whole block. Now all wait as the proposal says.

`TestSequencersInDifferentModesKeepThePace` has two of seven sequencers in one mode and five in another, for all 30 pairs of the modes and 0.6.0's lean proposals. It found that near voters refused a far leader's
block in every round, which is [half of a known bug](bugs/frozen-sequencer-slows-the-log.md). In the other pairs no view failed.

## Variants in turn

Variants took turns of 2 s within one run, without packs. A variant inherits the queues of the one before, and none of this is a ratio of whole runs. "Typical" is the median of the turns' own p99.
The commit "Keep the variants of paired trains that were tried" has the patch and the script.

A **paired** train has two blocks and one vote. The first has the batches, on hints. Only the chains that feed a deciding leg run it ahead, about 9 of the 26 with legs. The second has their verdicts, and the late ones of the train before.
So every bundle should take two beats, and each executor gets one final delivery in a beat, as with thrifty trains.

| `peak`, 9 to 12 turns each | bundles' median, p90 | with a deciding leg | typical p99 | p99 of all turns | transactions' median | cores | of those, sequencers |
|---|---|---|---|---|---|---|---|
| **thrifty** | 54, 73 | 67, 79 | 76 | 113 | 35 | 15.1 | 1.6 |
| paired | 52, 73 | 55, 79 | 76 | 130 | 36 | 16.7 | 2.1 |
| paired, without hints | 56, 74 | 57, 78 | 79 | 114 | 40 | 16.5 | 1.9 |
| paired, with every voting chain ahead | 45, 70 | 59, 82 | 81 | 100 | 36 | 18.2 | 2.2 |
| paired, signing ahead | 52, 71 | 53, 77 | 76 | 102 | 36 | 18.5 | 2.2 |
| paired, with a beat of 13 | 53, 77 | 59, 84 | 82 | 105 | 35 | 18.1 | 2.4 |
| whole, with a vote for the batches | 51, 78 | 52, 86 | 77 | 123 | 44 | 20.6 | 3.0 |
| whole, with one vote, not signing ahead | 44, 66 | 44, 68 | 65 | 102 | 44 | 19.1 | 2.6 |

**Paired trains lose.** They take 12 ms off the median with a deciding leg, and nothing off the p99, for 1.6 cores. The second block came 5.5 ms after the first, which is nearly its longest wait, and the train was final after 8.6 in place of 3.1.
That leaves the last reports 13 ms where they had 19. Over a tenth of those bundles took as long as before, presumably since their decision missed its train.

| `half-peak`, whole trains, 7 or 8 turns each | the calmest turn's p99 | mean wait from certified to saved | cores | of those, sequencers | cores that the host took |
|---|---|---|---|---|---|
| a vote for the batches | 43 | 5.8 | 15.7 | 2.8 | 3.0 |
| **one vote** | 42 | 10.1 | 13.7 | 2.2 | 1.8 |

The host was busy for half of those turns, so only the cores say much. A second vote gives every chain with a leg a second final slice, and with it a root, a sync and a signature. So **a whole train has one vote again**,
which makes a transaction about 4 ms slower. The second vote was brought in for [separate machines](trains-on-a-fleet.md), where a train took two beats. It stays for that case: batches wait for their train for 6/8 of a beat,
and not at all while the last train took longer. That rule itself was checked only in simulated time.

Whole trains are so about 6% of this machine cheaper. They now end at a load of 56% in place of 62%, and return from 44% down. That keeps the margin of `half-peak`, and makes it less likely that `peak` pays 4 cores for them. It has won no paired runs.

## The slowest bundles

These are means for thrifty trains at `peak`, over three runs.

| | with a deciding leg | until the seal | certified | saved | its legs have run | its outcome | the way back |
|---|---|---|---|---|---|---|---|
| all bundles | 30% | 10.6 | 7.8 | 8.8 | 10.6 | 18.5 | 2.2 |
| the slowest 2% | 70% | 17.4 | 18.0 | 18.3 | 30.0 | 34.7 | 3.0 |

In an ordinary turn the p99 is a bundle with a deciding leg that has just missed a seal. Over a whole run it is set by a few turns in which every stage takes twice as long, under any variant, and also on a calm host.
Storing slows too, so the one disk is the suspect. That was not traced.

## The sequencers' own cost

Of 1.66 cores in one profile, 0.35 write to links, 0.27 read and decode, 0.21 check signatures, and 0.11 rebuild or build blocks. The only waste of any size was 0.05: the gap after a block looked at each
of the last 200 slots, which had left the cache. It now looks only at those that still wait, 2 to 4 in a simulated load. `BenchmarkSlot` cannot show that, since some of its made-up bundles stay open, and it was not timed otherwise.

## Wrong guesses

- That repaying a late bundle's slots makes the tail of whole trains. It slowed 1% of the blocks at most, and variants without it had p99s of 109 against 123, and of 142 against 130.
- That a block of verdicts is free while its vote waits for certificates anyway. It waits for the slowest of 18 executors, and for the train before.

## What stands in the way

- **Running ahead costs by the process.** By the table, each chain that does so costs about 0.1 cores, and each further slot in a beat about 0.5 in the sequencers alone. A typical p99 of 65 needs 4 cores more.
- **The last report comes about 12 ms after its block is final** (inferred from the paired trains' cycle). Until that halves, a beat has room for one round of final reports, and a shorter beat only queues.
- **Built, but not timed on a calm machine:** a paired train whose first block has its own vote, and whose second goes under the next beat's, so that reports keep their 19 ms. It is `F` in the commit "Keep paired trains with two votes".
  On an overloaded machine it was no quicker than thrifty trains, on 0.2 more cores. An [earlier try](trains-at-peak.md#what-lost) had a beat of 20, at which it could gain only 4.
