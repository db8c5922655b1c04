# What the fixes for version 3 cost at peak

`peak.toml`, 60 s, in turn with 450da15, on a 32-core virtual machine with nothing else on it. The code was that of "Give the
changelog the next release, and fit the benchmark's funds to a bank". Every valid submission committed in all six runs, and no
check was broken.

| | 450da15 | with the fixes |
|---|---|---|
| bundle p99, ms | 86.6, 78.7, 75.3 | 83.6, 83.0, 83.6 |
| bundle p50 | 55.8, 53.7, 51.6 | 56.4, 56.3, 56.5 |
| transaction p99 | 55.8, 47.2, 44.5 | 51.7, 51.0, 52.4 |
| cores of all nodes | 13.6, 12.4, 11.6 | 15.7, 15.5, 15.7 |
| of those, executors | 7.5, 6.9, 6.6 | 9.9, 9.8, 9.9 |

The median p99 is 6% higher, which is inside the old code's range. An earlier set of the old code alone gave 87.1, 80.3 and 86.3.
Executors take about 3 more cores, and the other roles what they did. No fix was timed alone. The likely cause is the sync of each
slot's note, which is the one new step for every executor in every slot. It stays: without it a power cut lets changed code change
a final outcome. On a disk with slow syncs, outcomes wait for one more of them.

The first attempt at this run did not start at all: see [the full balance](bugs/full-balance-blocks-a-market.md).

## Again, after the later fixes

The same method, at "Follow a saved bundle's resend, and do not pace it". Again every valid submission committed, and no check was broken.

| | 450da15 | with the fixes |
|---|---|---|
| bundle p99, ms | 134.4, 79.9, 76.1 | 90.0, 90.3, 89.9 |
| bundle p50 | 59.6, 54.3, 52.3 | 58.6, 59.4, 58.5 |
| the host's processor time for the whole run, s | 1,339, 1,179, 1,109 | 1,412, 1,419, 1,403 |
| cores of all nodes, with half of the generator's | 14.9, 13.8, 12.8 | 16.8, 17.1, 16.9 |

In the old code's first run the cores waited 126 s for the host, and in the others at most 13 s. The median p99 is 13% higher. We did not look for which fix adds the 6 ms since the first set.
The last row is half of a sum that counted each node twice, and the generator once.

## A third time

The same method, at "Describe the waits for amounts that move, and a dry run on a full state". Every valid submission committed, and no check was broken.

| | 450da15 | with the fixes |
|---|---|---|
| bundle p99, ms | 79.7, 78.4, 76.7 | 90.1, 88.6, 92.1 |
| bundle p50 | 53.4, 52.9, 52.6 | 57.5, 57.0, 57.7 |
| cores of all nodes | 12.5, 12.1, 11.9 | 15.5, 15.3, 15.5 |
| of those, executors | 7.0, 6.7, 6.7 | 9.7, 9.6, 9.7 |

The host was calm in all six. The median p99 is 15% higher than the release's, and as in the second set. So the fixes since then, the clients' lines among them, cost nothing
that this load shows.

## After the last fixes

The same method, at 8e7f5923. Every valid submission committed, and no check was broken.

| | 450da15 | with the fixes |
|---|---|---|
| bundle p99, ms | 108.3, 79.8, 75.4 | 91.9, 88.7, 91.8 |
| bundle p50 | 56.3, 54.1, 51.8 | 58.0, 56.7, 58.3 |
| read p99 | 55.5, 44.4, 33.6 | 57.7, 55.3, 43.0 |
| cores of all nodes | 13.3, 12.5, 11.8 | 15.6, 15.2, 15.7 |
| of those, executors | 7.4, 6.9, 6.6 | 9.7, 9.5, 9.8 |

In the old code's first run the cores waited 71 s for the host, and in the others at most 11 s. The median p99 is 15% higher than the release's, as in the third set, and the nodes take a quarter more cores.
Reads' p99 is higher than in the third set on both sides, where it was 39 to 48 against 38 to 41. We did not look for why.

## Under faults

Whole runs in turn with 450da15, by the same method. No check was broken.

| worst window, ms | 450da15 | with the fixes | seconds that the cores waited for the host |
|---|---|---|---|
| `leader-changes`, at 96ca8dcd | 137, 124, 102 | 153, 161, 150 | 1 to 7 |
| `storage-loss`, at 21534caf | 110, 1,038, 293 | none, 511, 590 | 10 in the first, and then 485 to 882 |
| `storage-loss` again, with the same code | 174, 88, 89 | 166, 111, 118 | 67 in the first, and then 2 to 8 |
| `every-layer`, with the same code | 360, 154, 196 | 240, 180, 180 | 33 in the first two, and then 1 |

The host starved five of the first six runs of `storage-loss`, so they compare nothing. The one without a figure refused 28,337 submissions as overloaded.
