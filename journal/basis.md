# Running ahead: the log's side

**Problem.** An executor that [runs proposed blocks](running-ahead.md) signs reports that are false on another branch. The log
must admit a report only on the branch that it was made for, and a dropped block must cost no bundle. Release 0.1.0's blocks
keep their bytes, and clients should have nothing new to decode.

## What a report names

| basis | executors must store it | slices, proofs and clients change | trust in the source |
|---|---|---|---|
| a running digest of every slice, time, flag and amendment, which each slice states | yes, in checkpoints and snapshots | yes | none |
| the hash of the chain's last block with a slice | no | no | it must show that block's true ancestors |
| **the same, and the follower checks that the headers form a chain** | no | no | none |

The plan was the first. The second is unsafe: a source can show a dropped slot and then a true one, whose hash the executor
would sign over a false state. The third closes that at the price of the empty slices in between, which travel with the next
slice that matters and wake nobody. Only the third was built.

- A timer's slot has no header, and keeps the basis of the last slice. An amendment can come in a slot that is empty for
  the chain, so the basis also counts amendments. A count is enough, since a node learns only final ones, and no block with one is shown.
- The basis is only part of the signed digest, and goes beside the block in a proposal. Voters compare it with the ledger's
  state, which keeps each chain's block hashes back to its last admitted report.
- **A report of a final slot may name no basis**, since every block that can still become final extends the final log. Resends do
  that. So replicas meet on one digest even if one has restarted and knows no hash, or dropped blocks have used up its three bases
  for the slot. A first send names its basis even if the slot is final, or it would not match a peer that ran ahead.

A block is shown after the check of its signatures, which is mostly a few MACs, and before the vote's sync.

## Where the time goes

`TestWaitsOfMixedTrafficAcrossRegions` sends through four gateways in the simulator, with hops of 40 ms. Median and p99 in ms:

| | hops | before | running ahead | and slots of 8 ms | and a depth of 20 |
|---|---|---|---|---|---|
| transaction | 6 | 260, 289 | 261, 294 | 253, 286 | 253, 285 |
| one that depends on a deciding leg | 10, now 8 | 413, 440 | 331, 360 | 312, 354 | 328, 368 |
| bundle | 10, now 8 | 437, 469 | 357, 390 | 342, 393 | 341, 373 |
| bundle with a deciding leg | 14, now 10 | 611, 636 | 449, 484 | 433, 485 | 431, 475 |
| until its batch is sealed | 0 | 8, 16 | 8, 16 | 4, 8 | 4, 8 |
| from then until it is proposed | 2 | 85, 124 | 85, 124 | 84, 116 | 84, 116 |
| from a proposal to that of its report | 4, now 2 | 176, 200 | 96, 120 | 88, 120 | 88, 120 |

So transactions were slow because they stay provisional behind a deciding leg until its report lands, and they gain a round too.

Of a deciding bundle's 484 ms, 84 are not hops. About 8 go to the seal, and 5 to storing. Each round of reports loses 16,
because it takes just over five slots, and the report rides in the first proposal after it has come. The tail adds about 35:
each move of the lead to another region pauses proposals for a hop. Shorter slots halve the rounding, but the lead then moves twice as
often, so the p99 stays. Twice the depth and term wins 9 ms for twice the slots, which is not worth it. Longer terms alone would
let two lying leaders keep a report out for its whole age.

A trace of each proposal showed that about a third of all batches missed their slot by a millisecond or two. A gateway timed its seal
by its own receipts, while the leader's pass through a relay first. Sealing 3 ms earlier cut the p99 until the proposal from 124 to 112 ms,
and a deciding bundle's only from 484 to 481, since a bundle that meets a move of the lead waits for the same block either way.

On real processes (`scripts/regions network 0 3000 25`, on a busy machine, one run each) the p99 in ms was:

| | transactions | bundles | those on the hot chain |
|---|---|---|---|
| running ahead | 370 | 501 | 515 |
| and sealing 3 ms earlier | 375 | 501 | 508 |

That difference is within the noise. A third run, during which the machine stalled twice, gave 857 for bundles.

## Proposing a batch while its receipts are on their way

"Propose a batch while its receipts are on their way" built it, and the next commit removed it. A block lists each batch's signers,
by which a storage node finds that it has lost data. So the leader named the nine that were first the last time, and voters waited for
those. A gateway had to earn that with 32 good batches, and twice as many after each miss. The p99 in the simulator, in ms:

| | transaction | early | with a deciding leg | early |
|---|---|---|---|---|
| no fault | 294 | 247 | 484 | 438 |
| 1% of far shards come 120 ms late | 288 | 346 | 486 | 682 |
| a gateway announces a batch and stores nothing | 289 | 379 | 483 | 554 |
| 5 s in which the leader's region is lost | 388 | 588 | 561 | 789 |

It saves its hop only while nothing goes wrong. A certificate needs any nine of twelve nodes, and holds up one lane. An early
batch needs nine named ones, and holds up the whole log. We had feared the failing gateway most, but late shards cost more, and they
are what a lossy link does all the time. Blocks without signers would bear them better, and were not built: storage and the audit need that list.

## Shorter slots

Every parameter that counts slots now grows as `slot_micros` shrinks. It does not shrink with longer slots, since a report takes
some slots however long they are. `batch_slots` makes the extra slots carry only reports, so that gateways and storage pay no more for them.
