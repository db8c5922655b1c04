# Fresh memory

**Problem.** Page faults took 0.95 of 12.7 cores in the first 12 s of `peak`, and 9% of the machine in a rush. They came in runs of two or three samples on one thread.
So we timed the first touch of 200 huge pages, on a virtual machine that hands free memory back to its host. **It took 5.0 ms,** and 0.06 ms for the few pages that the host still had.
That is 2.5 ms a megabyte, as much as a whole collection of a small heap. A node on one processor stands still meanwhile.

The governor made this worse. It gave the heap up to four seconds of the *peak* rate of allocation at once, and took that back with a half-life of 2 s.

- When a load began, all 143 heaps grew together, as fast as they allocated.
- Each burst of a pack or a checkpoint grew a heap, Go gave the pages back, and the next burst touched them again. At the peak, 32 s into the load, the twelve storage nodes together stood still for 4 ms or more 45 times a second.
- Overload can feed itself: a queue grows the heap, which stalls the loop.

[An earlier look](rush-trims.md) had left this, since on paper the collector would take as much as the pages.

**The least** that a loop must pay is nothing: the pages that a heap will use next are known, since Go fills the lowest addresses first.

## The changes

| change | why |
|---|---|
| Another thread touches the pages that the heap will reach in the next half second (`MADV_POPULATE_WRITE`) | The loop finds them ready. That thread first gives up its processor, as the one for `io_submit` does |
| A state keeps its next huge page touched | Tables and trees lie outside Go's heap |
| A heap's room is at most 16 times what a collection scans | Storage nodes spent 0.03 cores on collections and 0.2 on faults (measured with the work on packs) |
| A small heap gets its four seconds of room only from a lasting load, and every heap keeps its size for about 30 s | A burst is over before much is bought, and what was bought is kept |

The first 12 s of `peak`, on 32 vCPUs that were busy with other work, so that only the shares mean much. Each column is one run, with the start and the reading back.

| cores | before | pages touched ahead, with the peak rate kept for 30 s | with the mean rate |
|---|---|---|---|
| faults in loops and Works | 0.60; 0.77 | 0.10 | 0.13 |
| touching ahead | | 0.67 | 0.32 |
| collection | 0.24; 0.26 | 0.26 | 0.40 |
| executors' memory, GB | 12.5; 12.7 | 14.0 | 12.6 |

Neither had the state's page yet, which was 0.02 of what was left. With everything, 20 s into `peak`, storage nodes took 0.06 cores for faults and 0.09 for collection, where they had taken 0.28 and 0.04. Packs had changed in between too.

## What lost

**Growing every heap gradually** ("Grow the heap gradually, and get its pages off the loop"). These runs were made in turn on an idle machine, which keeps its memory once it has touched it. The host kept the processors waiting for 0.7 to 3.8 s in each.

| | before | gradually |
|---|---|---|
| `peak` for 14 s: bundles' p99, ms | 117, 84, 78 | 78, 77, 77 |
| its slowest bundle of the first second | 179, 177, 138 | 113, 111, 113 |
| its cores | 16.7, 14.9, 14.3 | 14.7, 14.3, 14.7 |
| `rush-on-one-market` for 20 s: the worst 5 s | 556, 423, 323 | **1,690, never, 500** |

The first run was also the first on that machine, so all its memory was fresh. In the rush the delays grew late. We take the cause to be that the exchange's live heap grows faster than its size followed, which left it
a fifth as room. So a heap with many pointers now gets its second of allocation at once, as it did before. That form was [level with the old governor](where-the-time-goes.md#third-table-with-packs-in-lots) in three calm pairs of rushes.

**Keeping the peak rate for 30 s** gave each executor 12 MB more, and so more faults than before.

## What it costs

Go does not know of pages that are ready and unused, and so cannot give them back. They are at most 64 MB, and under 1% of the memory that the process may have. Each executor with a large state has 2 MB more.
A heap past its first 512 MiB has small pages, which nobody touches ahead. Neither is a sudden allocation of many megabytes covered.
