# What is left in the executors once their notes are cheap

**Problem.** With [direct notes](direct-writes.md#a-thread-for-io_submit), executors still took 8 of 14 cores at `peak`, against an
estimated roofline of 3.4 of 6.1. That roofline counts warm unit costs, and no notes.

Cores of all executors, from one profiled run each on a quiet machine of 32 cores. The last two include their ramps.

| | `peak` | its roofline (estimated) | `full-large` | `full-small` |
|---|---|---|---|---|
| checking and signing | 1.93 | 1.1 | 3.74 | 5.25 |
| calls, queries and logic | 1.96 | 0.7 | 3.03 | 4.00 |
| messages and wakeups | 1.89 | 0.8 | 1.91 | 1.56 |
| coding, digests and the tree | 1.29 | 0.8 | 2.39 | 2.12 |
| memory | 0.85 | 0 | 1.29 | 1.54 |
| notes, checkpoints and history | 0.48 | | 0.65 | 0.82 |
| all | 8.40 | 3.4 | 13.00 | 15.28 |

Below these rows the profile is flat. Apart from the curve, SHA-256 and the kernel's wakeups, no function has 3%. A primary now sleeps
three times for a slot: before its slice, before its note is done, and in the thread that submits the note.

## Method

Whole runs differ by 0.4 cores, which is more than any of these changes. So one primary of each chain got the change and the other did not,
with the seats swapped on every second chain, and their CPU time was compared over 8 s of one run. Each figure is one run. Identical programs gave 0.99 and 1.01. The last two rows
are of 12 equal chains on a busy machine, and the others of `peak` on a quiet one.

| change | a primary's CPU time | verdict |
|---|---|---|
| a small heap may grow by 4 s of allocation, up to 32 MiB | 0.987 | **taken.** An idle node keeps its 8 MiB. On the busy machine, three times the room gave 0.968, and a third of it 1.105 |
| huge pages for Go's heap | 0.964 | left. It needs the heap's addresses, and standbys took a third more in that run, probably since primaries paused |
| `io_submit` on the loop | 0.954 | a bound only: a frozen disk would freeze the node |
| the submitting thread is moved to the loop's processor, to save an interrupt | 0.977 | left. It could then not leave a busy processor, and votes wait for the same thread |
| checkpoints after twenty times the effort | 1.001 | no gain |
| only pushes of 128 entries or more are checked ahead | 1.001 | no gain |
| a profile-guided build | 1.099, 1.103 | see below |
| a plain copy of the same program | 1.059, 1.059 | |

**Why a profile-guided build looked slow.** [An earlier trial](executor-cpu.md#tried-and-left) found no cause. Most of it is the method: a mere
copy of the program costs 6%, probably since processes that run one file share its code in the processors' caches. So part of the
distance to the roofline is cold code. The guided build was 4% worse even than the copy.

## Also tried

| change | result |
|---|---|
| keeping the decoded points of 8,192 frequent signers ("Try keeping the decoded points of frequent signers") | With 2 million users and a skew of 0.9, in groups of 20, checks took 1.04 times as long over the first 3,000, 0.99 over 30,000 and 0.97 over 200,000. Only 29% hit. Taken out |
| `TCP_QUICKACK` off, since acknowledgements sent from `read` were 1.8% of all nodes' samples | 0.090 cores against 0.089 |
| dropping a repair's reads from the system's cache ("Keep a repair's reads out of the system's cache") | It took 6% of a serving storage node's time, partly in queueing work for other processors. Taken out |
| gateways and sequencers read the processor clock once for many executors' links | Taken. Those calls were 0.3% of all nodes' samples. Not timed by itself |
| a newer curve25519-voi | There was none to take |

Not built:

- **A standby that hashes only the data shards,** on the primaries' word for the coding. It would save an estimated 0.09 cores. That word names
  only a root, and a root proves nothing under another coding, so the word would have to change too.
- **A standby that notes only twice a second.** It already wakes only ten times, so an estimated 0.06 cores.
- **Reused frames.** Frames are 17% of an executor's allocated bytes, and open legs point into them. The tables of the batch check are another 22%, inside the library.
  No other site has 3%.

What could still give whole cores is fewer processes for quiet chains, or a cheaper check of a signature.

## Where it ended

The whole project, with the other changes of this release, on a quiet machine of 32 cores. `peak` ran for 8 s, three times in turn with da203992.
The others ran once, shortened by `scripts/figures`. Every valid bundle committed, and no promise broke.

| | da203992 | now | target |
|---|---|---|---|
| cores at `peak` | 16.7, 16.0, 15.9 | 15.0, 14.7, 13.9 | 0.72 times: **missed**, at 0.92 |
| of those, executors | 10.5, 10.0, 10.0 | 8.8, 8.6, 8.3 | |
| bundles' p99 (ms) | 101, 97, 102 | 102, 99, 101 | 0.82 times: **missed** |
| reads' p99 (ms) | 44, 40, 59 | 60, 64, 60 | none; the cause was not found |
| worst 5 s of `hot-chain-lags`, in 35 s | | 110 | 130 |
| worst 5 s of `storage-loss`, in 30 s | | 118 | 130. An earlier run of 45 s had **160**, while two nodes repaired |
| transactions' p99 in `full-large`, in 9 s | | 181 | 250 |
| the same in `full-small` | | 2,350 | 250: **missed**. The machine is out of CPU time |

Just after the direct notes, another such machine had 13.5 to 15.0 cores and a p99 of 87 to 101. Those runs were not in turn with these, so they
do not show whether later changes cost anything.
