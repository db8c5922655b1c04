# Fresh memory

**Problem.** Page faults took 0.95 of 12.7 cores in the first 12 s of `peak`, and 9% of the machine in a rush. They came in runs of two or three samples on one thread.
So we timed the first touch of 200 huge pages, on a virtual machine that hands free memory back to its host. **It took 5.0 ms,** and 0.06 ms for the few pages that the host still had.
That is 2.5 ms a megabyte, as much as a whole collection of a small heap. A node on one processor stands still meanwhile.

The governor made this worse. It gave the heap a second of the *peak* rate of allocation at once, and took that back with a half-life of 2 s.

- When a load began, all 143 heaps grew together, as fast as they allocated.
- Each burst of a pack or a checkpoint grew a heap, Go gave the pages back, and the next burst touched them again. At the peak, 32 s into the load, storage nodes stood still for 4 ms or more 45 times a second.
- Overload fed itself: a queue grew the heap, which stalled the loop.

[An earlier look](rush-trims.md) had left this, since on paper the collector would take as much as the pages. That assumed a tenth of their price.

## The changes

| change | why |
|---|---|
| The heap's size follows what the load calls for, within 4 s on the way up and 30 s on the way down | A burst is over before much is bought, and what was bought is kept |
| A heap with few pointers gets at most 64 MB of room | Twelve storage nodes spent 0.03 cores on collections and 0.2 on faults (measured with the work on packs) |
| Another thread touches the pages that the heap will reach in the next half second (`MADV_POPULATE_WRITE`) | The loop then finds them ready. That thread gives up its processor first, as the thread for `io_submit` does |
| A state keeps its next huge page touched | Tables and trees lie outside Go's heap |

