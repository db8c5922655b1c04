# What a call costs a replica

**Problem.** Every submission is split, checked, run, hashed and saved three times, and with small submissions that
decides capacity. At peak executors made 99 allocations of 32 KB for each. The goal was a fifth of the allocations, and
half of the time outside signatures. On this path the first is about met. The second is not.

`BenchmarkPath` in `internal/executor/resolve` takes the benchmark's own traffic from section to checkpoint, without signatures,
with half a million users on four chains. It prints its last root, which was the same before and after. Both programs ran at
the same time on a busy machine, twice; other runs of one program differed by 15%.

| a call, before and after | allocations | bytes | CPU µs |
|---|---|---|---|
| points, 3 a slot | 17, 6 | 3,390, 2,600 | 17.4-17.8, 14.9-16.5 |
| payments, 100 a slot | 9, under 2 | 2,250, 1,690 | 10.5-10.7, 9.7-10.0 |
| cards, 100 a slot | 38, 6 | 4,940, 3,300 | 20.6-23.0, 17.4-18.5 |
| exchange, 2,000 a slot | 23, 5 | 4,640, 2,800 | 16.6-20.5, 15.5-16.4 |

On the whole network executors went from 99 allocations a submission to 49, but they were rebuilt between those runs.

## The steps

| step | what it gained |
|---|---|
| Slabs for keys, counters and small values. A section in three allocations, with shared names. Tables code through a reused variable. Digests take long fields without a copy. The exchange reads pages onto the stack. Checkpoints size their buffers, and sort ids by their first bits | nearly all of the allocations and bytes above. These were measured only together: from nothing to 15% of the time |
| Flat arguments in one pass | a transfer from 0.66 to 0.49 µs and an order from 1.10 to 0.80; in another run 0.63 to 0.24, and 1.06 to 0.68 |
| The table's index in huge pages | nothing that the benchmark shows. At peak, lookups went from 0.95 to 0.89 of the tree's SHA-256 time, which is near the noise |
| Prefetching each signer's own key, 16 calls at once | nothing that the benchmark shows. At peak that ratio fell to 0.65, about 0.05 cores. One run each |

**Slabs, not arenas.** Memory that is reused each slot would save the bytes too. But outcomes and writes go to other
goroutines and wait for a checkpoint, and an application that kept a value would then be corrupted in silence. A slab
never reuses anything. Its price is that a kept value keeps a chunk of 2 KB, which `BacklogBytes` does not count.

**Wrong guess.** I expected the time to follow the allocations. In one process they were under a tenth of it. About a third
is SHA-256, and most of the rest is waiting for memory. On the network, allocation fell only from 0.67 cores to 0.57, since its
cost follows the bytes, and the largest parts are links' frames and [batches of signatures](signature-checks.md).

## What is left

- **The tree's hashing is as the root pins it.** A write hashes its key, its value, a bucket and three blocks at each of
  about eight forks, and a slot's writes already share their forks. Less needs a new version of the rules: a root only
  every few slots, or narrower forks.
- **Ids and outcomes are still encoded again to be hashed.** They are about 100 bytes, and that is 0.02 cores at peak.
  Keeping an entry's bytes beside its fields would let the two disagree.
- Only a signer's key can be guessed before the call runs. A recipient's or a page's still waits for memory.

## Limits of memory and disk

The collector's governor allowed 512 MiB of garbage whatever the limit. It now gives Go 90% of the container's or the
machine's memory, or `GOMEMLIMIT` if that is less, minus the state's mapped pages. It always leaves a fifth above the live
heap, since a collector without headroom runs all the time and frees nothing. The limits come from automemlimit, which
knows both versions of cgroups. The test gives the governor its limit; no node was run in a real container.

A walk of 2 MB for each checkpoint let a fast writer's disk reach 31 times its state (not my measurement). With half
as much walk as changes, 40 MiB that are overwritten 16 times take at most 7.4 times their size, against 13.2.
