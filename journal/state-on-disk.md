# State on disk

## The problem

A chain's state had to fit in memory twice. With 30 million balances an executor peaked at 7 GB and restarted in 50 s, and the limit on state
ended at 12 GiB. The goal was 100 million keys at 25,000 calls a second in 3 GB, with the same root.

## The options

The first four rows are from prototypes outside an executor, with 100 million keys on five cores and reads past the kernel's cache. They were never committed.

| store | Zipf; uniform, calls/s | why not |
|---|---|---|
| rows in Pebble, with the top of the tree in memory | 36,000; 16,000 | A miss costs three times the CPU. It has threads of its own, which the simulator cannot replay |
| a lattice hash, with rows in Pebble | 48,000; 22,000 | It is another root, and has no proofs |
| pages of six keys, appended to a log in every slot | 53,000–73,000; 26,000–32,000 | It needs a recovery of its own, and collects garbage. Its index takes 870 MB, and its files 1.6 times the state |
| the same with 24 keys a page | 37,000; 21,000 | |
| a tree that is copied on write at each checkpoint | not built | An estimated 2 KB written for each changed key every 3 s, hot keys too |
| **files that never change, and the changed keys in memory** | below | |

The last one is what checkpoints already were: changes, and a walk that makes old ones obsolete. A file is written whole, synced, and counts once a
checkpoint names it. So power cuts, full disks, backups, going back and exports needed almost no new code, and Pebble was not needed for safety.
A hot key costs no read and no write, however often it changes.

The price is that freeing memory rewrites whole files. The bytes written for each newly changed key are about the state's size divided by twice the keys
that memory holds, so that memory grows with a state of over 12 GiB. Uniform payments over 40 million keys wrote 2.3 KB each.

## Details that mattered

- A subtree's bytes do not depend on where they lie, and hold their forks' hashes. So one recursive merge builds, updates and splits files and pages, and
  copies what has not changed. Keys that are aimed at one page only make it split.
- Pages have up to 8 KiB, since a disk reads 4 KiB anyway. That keeps the index at about 1% of the files.
- A value of over 512 bytes lies after its bucket. Otherwise anyone could put megabytes beside another's key.
- There is no cache of pages but the kernel's.
- A failed read leaves a mark, and the next start then reads every page. Without it, an executor would start quickly and stop at the same damage for ever.
- A genesis comes in no order, and reads what it has written. It fills layers of draft files, with a Bloom filter, and merges them once. Merging each time
  that memory was full would have written an estimated 50 GB for 100 million keys.

## What went wrong

The first network with 100 million keys took 199 s to be ready. The governor adds processors only in a turn, and an executor that opens its disk had none, so
it now has one every 50 ms. That was a guess at the cause, and the next run, below, did not confirm it. An emptied executor also ran the whole genesis before it asked for a snapshot. It now does both at once.

## The store alone

`go run ./scripts/state-speed -memory 1073741824 -slots 500`: 10 million keys, 1,600 payments a slot, on four cores of a busy machine, with the files in the
kernel's cache. The peer is go-ethereum 1.17.10's path-based trie on Pebble, with 1.25 GiB of caches, on the changes that `-dump` wrote. It was run once, between
the two runs of ours. It is now `evm/bench/trie-speed`, and [the manual](../docs/reference/performance.md#a-large-state) has later runs.

| payments a second; CPU µs each | this store, two runs | go-ethereum |
|---|---|---|
| Zipf | 154,000 and 183,000; 14 and 12 | 14,900; 170 |
| uniform | 75,000 and 82,000; 29 and 27 | 7,100; 426 |

Neither store wrote pages or nodes during the Zipf run. In the uniform one, ours wrote 455 bytes of pages for each payment, and the peer 830 in all.

## A whole network

The first two runs of 100 million keys ended at a time limit. The genesis took 199 and 228 s, and a restart about 11 s.

| what was slow | change | by itself |
|---|---|---|
| A genesis stood still while each layer was written, hashed its drafts, and missed the cache three times a key | Layers are written beside it, without hashes. Writes are prefetched in sixteens, and the filter is in huge pages | 50 million keys on a busy machine: 46 s against 61 |
| A start sorted its changed keys into files on one core, and read their pages in no order | Both are done for each file in parallel | 10 million keys on eight cores: 2.9 s against 3.6 |
| A start hashed the tree on four cores, or on one for a state in memory | Sixteen subtrees at once | not measured |
| A replica on disk took one Work for each slot, and fell behind where a Work is slow to begin | One Work runs all slots that wait, for up to 20 ms | The test of random faults needs no extra time, in 40 seeds |

A third of what is left of a genesis is the application's own. With all but the second change, `big-state-faults` ran once on 32 cores, and passed every check.
The genesis took 117 s, the p99 at 25,000 a second was 50 ms, and a restart took 7 s. The emptied executor
[never caught up](bugs/snapshot-after-snapshot.md), and peaked at 3.5 GB, since its genesis and the snapshot each took their full memory. The genesis now goes on in small layers once a snapshot comes.
In a second run it had its snapshot after 34 s, was ready after 53, and peaked at 2.6 GB. That genesis took 121 s, of which about 100 were the application's one goroutine.

## Not done

- An executor with its state on disk does not run ahead, since a fork runs among the events.
- Files are split but never joined, and a state that shrinks stays on disk until its executor is rebuilt.

## What a test through clients found

Sixteen clients each kept a model of their part of 240,000 keys and of an ordered table, and checked every result, read and proof against it. Meanwhile
executors with different memory were killed during the move, in checkpoints, after a wipe and in a migration. Pages were overwritten, cut short and
deleted, and a disk was filled. No answer was wrong, and no root differed.

- **A rebuild could never end.** The damaged store, the genesis' drafts, its files and an incoming snapshot took up to four times the state. On a disk of
  2.6 times, each start stopped for lack of room. A genesis that fills the disk now deletes the other two stores, and runs once more.
- **Proofs timed out with no fault.** They were charged 60 ns for each byte that they undid, but take 4.3 µs a key and 2.5 ns a byte. With values of 600 bytes,
  17 of 229 took over 3 s; with values of 32 bytes none did. With the price by key, none of 1,102 did. On starved cores amid faults 267 of some 8,000 still did, in four runs: a proof that
  waits has more to undo, which makes the next wait longer. Each recent root now keeps its four children's forks, so a proof undoes a sixteenth of the changes, and only
  hashes the keys of the others. 64 proofs at once then all came, on a chain that changes 10,000 keys a second. Three levels would gain about half again, for 2 KB a slot.
- **Cold reads were not priced.** At 100 µs, a read would burn 200,000 of fuel, and a call could make 20. That would break programs whose state is in memory.
- **Random faults with state on disk** failed on one seed, where a replica's every Work took up to 155 ms. It was behind, with the right roots, since a state on disk
  takes a Work for each slot. That is mended, as above.
- **The simulator excused too much.** After one rotten page it took any error of any page on that machine for rot, also a wrong hash or a missing file, and for good in
  its audit of checkpoints. It now excuses only a wrong checksum in a file that has rotted. 200 seeds with state on disk pass.
