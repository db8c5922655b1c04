# A review of trains

A second model, which wrote none of the code, held [the argument](trains.md#why-it-is-safe) against the code as of "Record what the planted bugs and the last tests showed".

**Verdict: the argument holds for the sequencers.** No way was found to two conflicting final blocks, to a final block without certified data, or to a dropped shard that was vouched for.
But the argument covers neither progress nor followers, and each had a hole.

## Why it holds

- A vote leaves only when every view from the current one up to its own is backed, on one branch, and proven. Nothing is backed at or below the highest vote, and a view's backed block never changes while the key signs.
  So a member that two quorums share cannot stand for two blocks of one view. With 6 of 9, they share three members, of whom two may lie.
- A restart and a vote that a peer brings back both restore the highest vote. An emptied disk abstains for a whole depth, and its earlier votes are for blocks that pass over its nonce.
- Hand-overs, recoveries and the roll call go by notarizations and finalizations alone, so silent backing adds no case. A hint is proven by its root, under the final registry's storage epoch.
- Under version 5, a sequencer builds and backs only the empty block that switches the rules. So no hinted batch enters an old slot.

## What was found

| find | state at the time of the review |
|---|---|
| With 6 of 9, two lying leaders and one node down stop the log. Three silent backers of a train that lost never time out, and the other three are too few to be followed | shown by a directed test, and open |
| A follower took any header under a finalization that it had checked, [whatever its epoch](bugs/a-shared-finalization-skips-the-epoch.md) | fixed |
| Slots are repaid only from a bundle's first verdict. A bundle without one had 3.15 s for its deadline under full load, against 3.2, and 2.94 against 3.03 under a light one | open |
| A chain that is cut off with no open bundle is flagged after 1.06 s, against 1.28. A cut of 1 s refused 117 calls, against 27. At 186 slots a second, a batch's life is 2.7 s, against 8 | open |
| A storage node that lacked a hinted batch did not rush the log while it waited to count again | fixed |
| A hinted batch counts as missed and never as lost, so `status` does not tell of its rebuild. A second restart forgets that the node was unsure, though it still waits for its horizon | open; listing the signers in a later block would end both |
| Two limits in docs/reference/faults.md now apply to a default network in one place: votes cast ahead by a lost disk, and outcomes signed ahead | open |

Times are simulated, and compare with the commit before trains.

## What was run

- 2,200 new seeds, in twelve ranges, broke no check of safety. Two broke `progress_returns`, and were not traced: 80007235 and 1000007123.
- A directed test restarts five sequencers after a train's vote, and offers a rival for a silent view. It passes, and catches the planted bug `a-vote-spends-only-its-own-view`.
- The tests of storage were run on a log that lists no signers. Three failed: one on the count of lost batches, and two on the rate of repair, which were not traced.
- The checker passed twice on real processes, with ten kinds of fault. On busy cores nothing was signed ahead, so the second run forced `cputime.Spare`, and checked 973 such outcomes.

Wrong clocks were only read and swept, and no upgrade from 0.5.0 was run.
