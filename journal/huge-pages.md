# Huge pages, and how little else is left in an executor

**Problem.** The 120 executors took 8.2 of 13.9 cores at `peak`, and should take 6.7. [The profile](after-the-note.md) was flat. In a profile of 14 chains at a third
of the rate, users' signatures had 26%, running calls and sealing 13%, links 13%, the tree 10%, coding 7%, notes 6% and signing 4%. Outside those, the largest
function had 1%. A primary makes three sleeps a slot, which is the least that its slice and its note allow.

So only a change that touches all code at once could give much. A primary wakes for half a millisecond, and runs once through 34 MB of program and a heap that it fills in
order. With small pages in a virtual machine, most of those touches need a walk of two page tables.

## Method

One primary of each chain ran the change and the other did not, with the seats swapped on every second chain. Both programs were fresh copies. The runs had 8 chains and 3,000 submissions a second for
14 to 25 s, on three nearly full cores of an Intel Xeon. Each figure is one run. Identical programs gave 0.997 and 0.986.

| change | a primary's CPU time | verdict |
|---|---|---|
| the program's code and constants in huge pages | 0.987, 0.979 | taken |
| the heap too, by collapsing it every second | 0.962; against the row above, 0.964 | it copies each page once |
| **the heap too, by advice at the start** | 0.965, 0.951; later 0.939, 0.943, 0.976, and **1.11** in a run that left bundles unanswered | **taken.** I did not find what stalled that run. The machine was shared, and the kernel had compacted nothing |
| beyond that, the heap's first 8 MB, which were touched before the advice | 1.001, 1.006 | left |
| beyond that, collapsing what Go's scavenger splits | 0.992, 0.991 | left |
| three times the room between collections | 0.985, 0.999 | left: 25 MB more for each executor |
| a profile-guided build | 1.060 | left. It also allocated 15% more |
| five trims together: one state and one context for a round's queries, one look-up of a type's JSON plan, a kept erasure coder, one allocation for a signature's proofs | 1.006, 1.013 | left. The profile had promised 1% |

**Go tells nobody its heap's addresses,** which had stopped [an earlier try](executor-cpu.md#tried-and-left). But a large allocation is such an address range, and fresh memory is not touched
until it is used. So a node allocates 512 MiB once, advises the kernel, and drops it. The advice stays with the range, and Go fills low addresses first. Systems that
set transparent huge pages to `always` already treat every heap so. The program's pages are collapsed in the system's cache, so all its processes share them.

**What it costs.** The first touch of a huge page took 0.4 ms, against 1.4 for the same memory in small pages, but all at once. A system that has no free huge page may compact memory
first, which was not tested. Both calls are only advice, and a kernel that lacks them changes nothing.

**A fault on the way.** The governor took those 512 MiB for 2 GB of allocation a second, and let each heap grow that far in its first seconds. The later runs above are without that.

## A standby takes the primaries' word for the coding

It hashed all twelve shards of each section, to learn what two peers had found. Their word now also names a digest of the four data shards and the coding, which they get from the leaves that they
have. The standby hashes a third of the bytes and codes nothing. By the profile that is 1.4% of the executors' time; it was not timed by itself. A quorum must name the same digest, so a primary and a gateway that lie together
still cannot give a standby other bytes.

## All together

`peak` for 12 s on an idle AMD EPYC of 32 cores, in turn, with and without these two changes and [the checkpoint's second processor](stalls-of-a-busy-chain.md). The host took much time from the first pair.

| | without | with |
|---|---|---|
| cores | 15.6, 14.6, 14.4 | 14.8, 13.6, 13.9 |
| of those, executors | 9.3, 8.8, 8.7 | 8.9, 8.2, 8.4 |
| bundles' p99, ms | 196, 91, 87 | 107, 81, 83 |
| transactions' p99, ms | 132, 58, 57 | 72, 48, 50 |

That is 5% of the 18% that was wanted.

## Not built

| idea | why not |
|---|---|
| one check of a signature in place of two | A gateway and one executor may lie together, so two executors must check, and both before they sign. Larger groups give little: a check took 37 µs at peak and 30 in groups of 40 or more |
| hints that spare decoding a point, which is a third of a check | voi cannot be given a decoded point, so it would take curve arithmetic of our own |
| the tree once in 64 slots, with the chain of writes between | About 4.5%, by the profile. Proofs of keys, snapshots and pages on disk all need a root for any slot |
| padding SHA-256's short inputs ourselves | The library spends 50 ns beside its blocks on each, which is about 1.3% in all. It would be cryptography of our own |
| one signature for a slot's report and results | 1.4%. The report would wait for the root |
| `io_submit` without its thread | Every way to hand the loop to another thread during a hung call wakes Go's monitor, which costs as much as the thread does |
