# Power cuts on separate machines

A killed process leaves its writes in the page cache, so no run on one machine shows that `saved` waits for the disk.

## Set-up

15 virtual machines, with round trips of about 2 ms. Twelve of 2 cores each ran a storage node, and seven of those a
sequencer too. Two of 4 cores ran the 4 gateways and 15 executors, and one the generator. The network came from
`harborline-bench prepare`, `harborline init` and `harborline start --host`. The load was
`harborline-bench run --genesis --read-back 0`: 2,500 submissions a second of the peak's sizes on 5 chains, a fifth of
them bundles. The slot interval was 10 ms.

A cut killed a machine's processes without closing their connections, and dropped what they had not synced. The
machines of a cut were all told at once. Their nodes were started again 1 to 2 s later. A file of 100 KB, written
without a sync 7 s before the first cut, was empty afterwards on all twelve.

## Results

| run | faults | called saved | read back from storage | violations |
|---|---|---|---|---|
| 130 s | 5 cuts of all sequencers and storage nodes, 2 of them with disks held to 1,000 operations a second; 2 partitions of 8 s | 313,184 | 313,184 | 0 |
| 50 s | 2 cuts of all 14 machines, gateways and executors too; 2 cuts of the twelve, the second a second after the restart | 122,626 | 122,626 | 0 |
| control, 12 s | 1 cut of the twelve, on a build whose log skips its sync | about 16,000 | none of the 311 tried | 6 checks broken |

The control shows that the cuts bite and the checks see it: the log came back without its saved slots.

With two machines partitioned off (2 sequencers, 2 storage nodes) the rate did not change. With six (3 and 6) nothing
was saved, gateways refused, and the backlog was gone 4 s after the partition ended. After each cut of the twelve it was
gone within 5 s of the restart. These times are read from progress lines 2 s apart.

In the first run every submission that was saved got its right outcome. In the second, where executors had to start
again too, 191 valid bundles aborted as `lagging` or `timeout`, on all their chains.

## Not shown

The cuts dropped whole blocks of 4 KiB and tore none; the simulator tears sectors. A disk that reports a sync which it
has not done is the control, and no design survives that on every node at once.
