# The last runs of release 0.4.0

These are all the runs behind [the page on performance](../docs/reference/performance.md), which has the further figures of each. The code is ff7250cf. One later fix concerns only slots that were given up.
There were three fresh machines of 32 AMD EPYC vCPUs, with one sitting on each. No run had a violation, and none was repeated. Times are p50/p99 in ms, of bundles unless a row says otherwise.

## In turn with da203992

The virtual processors waited for the host for 1 to 12 s in each round of two minutes, which is calm.

| | da203992 | ff7250cf | ratio of medians | target |
|---|---|---|---|---|
| the first run, 5 s at peak, left out | 62/113 | 56/93 | | |
| `peak`, whole | 57/89, 58/91, 60/95 | 53/79, 53/78, 53/77 | 0.86 | 0.82, missed |
| its cores | 15.63, 15.88, 16.12 | 13.85, 13.67, 13.44 | 0.86 | 0.72, missed |
| its reads' p99 | 48, 44, 50 | 33, 32, 32 | 0.67 | |
| its resident GB | 12.3 | 15.2 to 15.3 | 1.23 | |
| `light`, 10 s | 38/61, 40/62, 38/59 | 14/25, 16/27, 14/25 | 0.41 | 0.55 |
| its cores | 2.29, 2.17, 1.93 | 2.83, 3.20, 2.83 | 1.30 | |
| four regions at 3,000 a second | 342/463, 342/464, 344/466 | 338/461, 342/462, 338/457 | 0.99 | no slower |

## Faults and full loads

The host was calm here too.

| workload | time | worst 5 s | cores | note |
|---|---|---|---|---|
| the first run, 5 s at peak, left out | 55/86 | 86 | 14.9 | |
| `hot-chain-lags` | 53/82 | 110 | 14.4 | back in 990 ms. Of the exposed, 34 were overtaken |
| `short-pauses` | 50/78 | 86 | 10.2 | p99 by phase: calm 74, storage 74, sequencer 85, executors 77, gateway 80 |
| `storage-loss` | 55/88 | 113 | 15.4 | |
| `leader-changes` | 55/86 | 96 | 14.5 | |
| `every-layer` | 56/96 | 116 | 15.2 | |
| `blackout` | 55/89 | 256 | 13.2 | back in 1,714 ms, where 0.2.0 took 854 to 1,252. That was not traced. Of the exposed, 130 were overtaken |
| `full-small` | 851/never | never | 23.2 | of 1.75 million, 75,556 were unsent, 35,275 refused and 94 overtaken |
| `full-large` | 146/289 | 312 | 21.5 | |
| `every-layer`, 30 s on 20 cores | 68/198 | 244 | 14.3 | |
| `many-chains`, shared | 136/277, 117/227 | 295, 239 | 19.5, 19.6 | p99 122 and 114 at 25,000 a second, 287 and 234 at 50,000 |
| `thousand-chains`, shared | 58/93, 59/94 | 103, 101 | 16.1, 16.6 | |

## The rest, partly on a busy host

The wait for the host is known only for each group of runs, so it does not say which run of a group it hit.

| waited for the host; processor time used | workload, in order | time | note |
|---|---|---|---|
| 843 s; 2,841 s | the first run, 5 s at peak, left out | 438/1,018 | |
| | `peak`, 10 s | 282/820 | |
| | `crowd`, 10 s | 58/92 | |
| | `peak`, 10 s | 825/never | 97.8% committed |
| | `crowd`, 10 s | 383/937 | |
| | `crowd-loses-a-gateway`, 12 s | 156/2,950 | 2,201 unsent, and over 1% of reads had no answer |
| 362 s; 2,268 s | `evm-transfers`, 14 s, transactions | 2,248/12,992 | |
| | `evm-swaps`, likewise | 334/769 | |
| | `evm-receipts`, likewise | 30/43 | |
| | `evm-bundles`, 14 s | 4,196/never | 95.2% committed. The first run of costly calls followed |
| 2 s; 1,460 s | `one-exchange`, 10 s, transactions | 38/57 | |
| | `idle-chains`, `bursts`, `many-bundles`, 10 s each | 16/24, 77/292, 60/108 | the second run of costly calls followed |
| under 1 s | observers, the third run of costly calls, and single requests | | the manual has them |
| 5 s; 3,211 s | `big-state-faults`, whole, transactions | 40/321 | its phases were not printed |

The EVM runs look like [earlier ones on a busy host](earlier-figures.md#evm-chains). But they were also twice as long as those that met the targets, so they do not rule out that these rates cannot be sustained.

## EVM chains and the crowd again

So I ran them again on another machine, the EVM workloads whole. The code also had "Get back what a node passed over once its slots are no longer given up". Every valid bundle committed, and no check failed.

| waited for the host; processor time used | workload, in order | median/p99 | note |
|---|---|---|---|
| 21 s; 366 s | the first run, 6 s at peak, left out | 65/145 | |
| 16 s; 953 s | `evm-transfers`, transactions | 234/376 | |
| 2 s; 733 s | `evm-swaps`, likewise | 185/324 | |
| 27 s; 1,141 s | `evm-bundles` | 89/265 | 118 during the ramp |
| 74 s; 1,251 s | `peak`, 15 s | 59/116 | 15.4 cores |
| | `crowd`, 15 s | 84/176 | watchers 59/139 |
| 2 s; 755 s | `crowd-loses-a-gateway`, 15 s | 66/280 | all 60,000 served, and moved within 1.4 s |

The rates of transfers and swaps can be sustained. The EVM bundles' p99 and the crowd's ratio miss their targets here, and one run each cannot say how much of that is the host's doing.
