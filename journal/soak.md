# Half an hour at 25,000 a second

**Question.** Does anything grow with time alone? The goal is no growth in latency or backlog, and memory that follows
only the state's size.

**Set-up.** One run of `workloads/soak.toml` at 510767f, with default settings, on 27 virtual machines with 102 cores
in all and round trips of about 3 ms. The 120 executors shared five machines of 8 cores, one of which also ran a
gateway. The generator ran in two parts, one beside a sequencer and a storage node. Each node's resident memory and
metrics were read once a minute. Traffic went through a tunnel on the same cores, and the hosts were shared.

## Latency and backlog

Neither grew. All 45 million submissions got the right outcome. Times are in milliseconds, for one minute each.

| minute | 1 | 5 | 10 | 15 | 20 | 25 | 30 | range of all 30 |
|---|---|---|---|---|---|---|---|---|
| bundle median | 77 | 74 | 73 | 75 | 77 | 73 | 75 | 71 to 79 |
| bundle p99 | 149 | 144 | 134 | 132 | 135 | 151 | 148 | 124 to 180 |
| transaction p99 | 87 | 85 | 82 | 79 | 81 | 91 | 87 | 74 to 101 |
| backlog | 1,280 | 1,234 | 1,228 | 1,245 | 1,268 | 1,235 | 1,256 | 1,167 to 1,333 |

Over the whole run the bundle p99 was 145 and `worst_window_ms` 328. The three slowest minutes, 18, 28 and 29, came
just after the steps in memory below.

## The run exited with 1

No check was broken, and 11 had cases. But `serial_replay` and `final_reads` could not be made. After the load the
benchmark looks up aborted bundles on each of their chains, and one was answered with `not_found`. Executors keep
outcomes for 15 minutes, so we expect this of any longer run, though we did not check that bundle's age. The benchmark
would have to make those lookups during the load. It now asks only about the last 10 minutes; the soak has not been
run again. The checks took 7 minutes and over 20 GB.

## Memory

Resident MB, summed over each group. The program's 28 MB count once for each process. Keys are of all replicas.

| minute | 1 | 5 | 10 | 14 | 16 | 20 | 25 | 27 | 30 |
|---|---|---|---|---|---|---|---|---|---|
| 7 sequencers | 1,060 | 1,091 | 1,087 | 1,101 | 1,088 | 1,099 | 1,101 | 1,130 | 1,121 |
| 4 gateways | 630 | 628 | 617 | 632 | 630 | 639 | 643 | 641 | 635 |
| 12 storage nodes | 852 | 1,037 | 1,131 | 1,171 | 1,181 | 1,230 | 1,269 | 1,290 | 1,286 |
| 30 executors of the exchange and cards | 3,710 | 4,383 | 4,971 | 5,285 | 5,482 | 5,786 | 6,641 | 6,751 | 6,730 |
| their keys, in millions | 6.5 | 8.9 | 11.3 | 12.9 | 13.7 | 15.1 | 16.7 | 17.4 | 18.3 |
| 90 executors of payments and points, with 6.6 million keys throughout | 7,415 | 8,356 | 8,654 | 8,851 | 9,456 | 9,718 | 9,999 | 10,557 | 10,297 |

Sequencers and gateways are level. Goroutines (16,300 to 16,500), remembered ids (4.9 million) and open legs (about
300) are too.

**Memory does not follow the state alone.** Executors whose keys did not change grew from 82 to 114 MB each.

- The index of outcomes grows for the 15 minutes that they are kept. On the exchange it was 4.6 MB at minute 2, 42 at
  minute 17 and 43 at minute 27.
- There are steps at minutes 15 and 26. Each checkpoint leaves a file in the store, and the open files of all nodes
  rose from 17,000 to 48,000, fell to 22,000 at the first step, rose to 32,000 and fell again at the second. So we
  suspect Pebble's compactions, and memory that is kept after them. That was not confirmed.
- Storage nodes grew from 71 to 107 MB each, ever more slowly, with a level Go heap. Their index's cache and memtables
  lie outside that heap and are bounded, which would fit.

Half an hour does not show that the last two level off. That takes a run of some hours.
