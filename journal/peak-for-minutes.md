# The peak for minutes, on the production page's layout

**The questions.** One machine of 32 cores shows that packs fall behind, but there twelve storage nodes share one disk, which the whole load fills, and a zone cannot lose its power.
So these need separate machines, and the smallest fleet that answers them is the one that [the manual](../docs/operate/production.md) recommends: 12 hosts of 8 cores in three zones, and a generator.

1. How far do packs lag after four minutes of the peak, and is the last minute as quick as the first 20 s?
2. Where does a bundle's time go there, and a pack's?
3. For how long is work refused when a zone loses its power for 10 s?
4. How many MB a second can one storage group pack?
5. Gateways were the first to fill. Do they need more processors there, or should the manual ask for more of them?

## Method

Each host had one storage node and 8 to 11 executors. Three hosts of each zone had a sequencer (6 of 9), and the fourth a gateway. The network came from `harborline-bench prepare` and `harborline init`, and each node ran as the systemd unit runs it.
The generator had 8 cores. Every run passed every check, and read saved data back for 5 s.

- **The machines** were virtual (AMD EPYC), and sent through a tunnel that used their own cores. Their hosts were crowded, and the time that those took stands beside each figure as **lost**. So each row is one draw, and only large differences mean anything.
- **Disks.** Long runs had an empty file system of 22 GiB on a loop device, where a synced write of 256 KiB took 1 to 3 ms. Power cuts had one of 8 GiB that drops unsynced writes. Archives were folders in memory, in place of buckets, with `keep = "1GiB"`. No disk came near four fifths full.
- **Memory** was touched once beforehand, since a virtual machine's host supplies fresh pages slowly.
- **Clocks.** Each host asked the generator for the time three times a second. The quickest answer, of 1 to 2.5 ms there and back, set its offset. So marks agree within about 1 ms.
- **Packs** were followed by each storage node's metrics, once a second. Their **lag** is the age of the oldest slot that no ordered pack has.

**A flaw of the benchmark.** It began to check its first sheets after 4.5 million submissions, which is second 178 of this load. So lookups, reading back and the replay all fell into the minute that was to be compared with the start. It now keeps 6.5 million.

## The limit

| part | ms | how it is counted |
|---|---|---|
| the way | 18 | A bundle with a deciding leg needs 13 messages and 2 syncs in a row. An idle round trip took 2.3 ms, and a sync 1.5 |
| the wait for a seal, and serial work | 4 | As in [the earlier fleet](trains-on-a-fleet.md#the-limit) |
| **all** | **22** | |

Under the load these machines are far slower than that. A bare UDP round trip from a host to the generator then took 3.2 ms typically, 11 at its 90th percentile, 39 at its 99th, and 5.4 on average. With that mean the same count gives **42 ms**.

## First table: 0ff1cade

| `peak-for-minutes` | first 20 s | next 160 s | last minute |
|---|---|---|---|
| bundles' median, p99 in ms | 194, 1,160 | 163, 1,464 | **179, 1,325**: 60 times the limit |
| admission; batching; storing | 2, 213; 16, 92; 33, 176 | 1, 98; 14, 112; 23, 182 | 2, 468; 16, 186; 32, 242 |
| ordering; running; resolving | 42, 159; 13, 103; 50, 159 | 36, 136; 10, 130; 38, 162 | 43, 236; 10, 93; 44, 156 |
| the client and the way | 16, 376 | 14, 666 | 12, 394 |
| refused; left unsent by the generator | 191; 0 | 317; 19,387 | 73; 0 |
| packs' lag at its end, s | 20 | 99 | **130**, with half of the log packed |
| the nodes' cores, and storage's among them | 19, 3.6 | | 27.5, 9.6 |
| lost, %: median host, worst, generator | 17, 44, 23 | 3 to 13, up to 60, up to 44 | 10, 29, 5 |

These are from 3.9 s of the last minute, in ms from the phase's start, for the typical batch or block and for the slowest 1%. "Spent" is the share of computing, sending, disk and waiting of the first 90% of the nodes.
"Last" is how often the last node had lost most to each of those. A wait for a processor counts as the work that it held up. With under ten nodes, 90% is all.

| phase | from | nodes | half done | 90% done | all done | spent, % | waiting for | last, % | most often last, and what its host lost |
|---|---|---|---|---|---|---|---|---|---|
| seal | its time | 1 | | | 4, 68 | 96, 3, 0, 1 | | | |
| receipts | the seal | 12 | 9, 60 | 22, 75 | 33, 88 | 24, 7, 28, 41 | shards | 33, 15, 40, 12 | one in 48%, which served drafts beside a gateway; 7% |
| certificate | the seal | 1 | | | 18, 95 | 80, 9, 0, 11 | receipts | | |
| proposal | the seal | 1 | | | 37, 155 | 23, 4, 7, 66 | the last gateway, and the train before | | |
| batches final | the proposal | 9 | 9, 14 | 12, 23 | 12, 23 | 27, 4, 17, 52 | votes | 38, 3, 36, 23 | one in 38%; 21% |
| verdicts final | their proposal | 9 | 17, 30 | 20, 37 | 20, 37 | 24, 4, 12, 60 | later blocks, and votes | 37, 5, 27, 31 | one in 46%; 26% |
| gateways see it | final | 3 | 6, 33 | 15, 64 | 15, 64 | 85, 7, 0, 8 | the slice | 88, 7, 0, 5 | the busiest in 73%; 7% |
| executors' reports | final | 56 | 4, 7 | 9, 23 | 15, 59 | 34, 1, 1, 64 | the slice | 47, 1, 2, 50 | one of the exchange's in 12%; 5% |
| executors' results | final | 95 | 6, 9 | 13, 31 | 27, 121 | 28, 1, 23, 48 | the slice | 35, 1, 11, 53 | none stands out |

Packing is in seconds, for the typical pack and the slowest. A pack had about 770 MB, and one was due every 15 s. Steps after the build are matched by their count, over the seven packs of the last 70 s.

| phase | from | nodes | half done | 90% done | all done | why the last was last |
|---|---|---|---|---|---|---|
| built | the range's end | 1 | | | 14, 82 | The slowest four took over 40 s |
| vouched, copied and stored | the build | 12 | 49, 57 | 60, 66 | 61, 67 | One zone's members, who waited for its copy |
| ordered | the range's end | | | | 92, 162 | Packs are ordered in turn, so up to five came at once behind a slow one |

| % of a host's time in the last minute | computing | kernel and tunnel | waiting for the disk | lost | idle |
|---|---|---|---|---|---|
| median, most | 20, 34 | 20, 29 | 3, 4 | 10, 29 | 42, 63 |

**What it shows.**

- **Packs fell behind by half a second in each second,** and drafts reached 4 GB on one host. Storage sent 690 MB a second in the last 20 s, which is 14 bytes for each that was submitted.
- **The gateways' loops were the first to fill.** They were 64, 79 and 85% busy at 8,300 submissions a second each. No other loop passed 47%. A gateway was computing for 80% of the time in which it waited for a certificate, and for 85% of that in which a slot reached it.
  Their three hosts also sent most, 140 to 215 MB a second, and the tunnel took a further core for that.
- **Sequencers and executors mostly waited.** A block was final 9 ms after its proposal, but a batch waited 37 for that proposal.
- **The tail is the hosts' and the generator's.** The first 20 s were no quicker than the last minute, for their hosts lost more. The best 8 s had 102, 197, when the median host lost 5%.

## A zone loses its power

The four hosts of one zone lost their power at the peak, and their nodes were started 10 s later. In a **loud** cut the machines were back at once, so peers got resets. In a **silent** one they answered nothing until the start.

| build | cut | refused, and when | the bundles' median in the outage, ms | worst surviving host lost |
|---|---|---|---|---|
| 0ff1cade | loud, at second 25 | 96, in the returning gateway's first 2 s | 145 to 426 | 28% |
| 0ff1cade | loud, at second 100, with packs a minute behind | 12, likewise | 223 to 296 | 57% |
| 0ff1cade | silent | 183,000, from 3 s after the cut until 5 s after the start | most were refused | 81% |
| 0ff1cade | silent, and one survivor stutters | 42,500, from 2 s after the cut until the start, and 14 later | 940 and more | 37% |
| 32695361 | silent, and one survivor stutters | **none** | 850 to 1,430 | 33% |
| 32695361 | silent | none from the cut on. But the generator lost 55%, left 82,000 unsent, and had 4,200 refused before the cut | 230 to 1,070 | 32% |

**A wrong guess:** that a zone's loss as such refuses work for 20 s, as an earlier run had it. Two gateways carried the peak, though one's loop was 90 to 100% busy. But without a zone each quorum needs every survivor.
When one of those lost three quarters of its time, a batch took 0.7 s to be saved, the gateways' windows shrank to their floor of 2,560, and each passed 3,600 a second with its loop half idle.
The stutter makes that repeatable: it stops one survivor's sequencer and storage node for 0.45 s of every 0.6. With it, 16,440 reads were refused too, and 4,910 with 32695361.
