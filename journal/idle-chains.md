# What an idle chain costs a sequencer

**Problem.** For each block, every sequencer copied what the ledger remembers of each chain, hashed a slice for each, built the whole tree, and made a MAC for each
executor. With 1,000 chains that was 0.6 ms and 320 KB for a block that touched two of them, and 3,000 MACs sent to each peer, all on the loop.

**Change.** No stored or signed byte differs.

- An empty slice says only when its chain last had one, so it stays the same from block to block. The tree now shares its nodes with the parent's, and only the chains
  that this block or its parent touches are hashed.
- A state shares the chains' records with its parent, in groups of eight.
- MACs are made for the chains that have to run the slot. An executor that wants another slot, as for a read of a quiet chain, checks the signatures instead. That
  takes an estimated 0.1 ms, on its own machine.

`BenchmarkSeal`, in µs for each block; three runs in turn:

| chains | about so many touched | before | after |
|---|---|---|---|
| 40 | 31 | 104, 78, 82 | 98, 94, 106 |
| 40 | 2 | 36, 30, 31 | 15, 20, 17 |
| 1,000 | 2 | 599, 584, 567 | 36, 29, 31 |
| 1,000 | 58 | 757, 671, 611 | 315, 302, 256 |
| 1,000 | 780 | 1,828, 1,853, 1,661 | 2,528, 2,278, 2,245 |

**It costs a quarter more when nearly every chain is touched,** since each node of the tree is an allocation. Nodes from one array would be cheaper, but one
that lasts would keep all of its block's alive, and through them older blocks. Large networks have a long tail of quiet chains, so we took the trade. At 40 chains the
sequencers' cores did not change measurably. No network of 1,000 chains was run.

A few scans over all chains remain, at an estimated nanosecond or two for each. The work for touched chains is still on the loop.
