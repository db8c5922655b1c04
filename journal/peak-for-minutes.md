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
The generator had 8 cores. Every run passed every check, and read saved data back for 5 s, or for 1 s if it lasted only 35. There were three fleets, each on other hosts.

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

[The trace of these](a-zones-power-cut.md) has the causes and the changes. These are later builds:

| build | cut | refused, and when | the bundles' median in the outage, ms | worst surviving host lost |
|---|---|---|---|---|
| faee27bb | silent, and one survivor stutters | **none,** and no read. But the log stood for up to 1.9 s, and clients had to send 18,000 again | 1,240 to 2,440 | 72%, and another 58% |
| a996e567 | silent | **48,200,** and 9,216 reads: for 8 s of the cut, and 3 s of the return. 36 bundles timed out | 400 to 1,990 | 65%, and it had one of the two gateways |

In that last run the client had left the starved gateway before the cut, and went back to it when the third was lost. Most refusals were that one's. In the seconds in which the sound gateway had the load alone, it saved 25,000 to 29,000 a second with its loop 75 to 85% busy.

## What makes the fleet slow, beside packs

**Mostly its hosts.** These are the seconds of seven runs of 35 s at faee27bb, sorted by what the twelve machines lost on average. Each cell has the typical second's median and p99 of bundles, and the number of seconds.

| lost | under 4% | 4 to 8% | 8 to 12% | 12 to 16% | 16 to 20% |
|---|---|---|---|---|---|
| three gateways | | 62, 126 (1) | 77, 152 (25) | 96, 190 (48) | 111, 218 (12) |
| the same, each with `GOMAXPROCS=6` | 54, 88 (5) | 59, 93 (24) | 77, 141 (38) | 83, 161 (20) | |
| six gateways | 58, 91 (4) | 68, 115 (17) | 77, 149 (8) | | |

The calmest whole run had 59, 107, which is 5 times the limit. **A wrong guess:** that gateways lacked processors, since that run had six for each and the one before it took 106, 261. At an equal loss they gain little or nothing, and cost 0.3 cores.
Six gateways are no quicker either, but their loops were 35 to 43% busy in place of 41 to 62.

The profiles showed one bug: [near links that stayed striped](bugs/near-link-stays-striped.md). What its fix gains by itself was not timed.

## Second table: with packs in lots

Each row is a whole `peak-for-minutes`. The last four had the same machines, in this order. Times are the bundles' median and p99 in ms.

| build | first 20 s | next 160 s | last minute | refused | packs' lag: at the end, most | cores in the last minute, and storage's | lost, %: median host, worst |
|---|---|---|---|---|---|---|---|
| the first form of the new packs | 167, 873 | 114, 298 | 138, 347 | 0 | 9, 16 s | 24.4, 6.3 | 9, 21 |
| **c0cc54b2** | 113, 705 | **92, 216** | **106, 592** | 3 | **16, 18 s** | 24.2, 5.6 | 9, 21 |
| 0ff1cade | 122, 1,141 | 153, 979 | 130, 484 | 7,761 | 130, 138 s | 26.0, 8.3 | 8, 58 |
| a996e567 | 126, 780 | 719, never | 283, never | **595,781** | 42, 44 s | 24.7, 5.5 | 14, 57 |
| a996e567 with six gateways | 127, 250 | 148, 401 | 147, 628 | 0 | 47, 55 s | 26.9, 6.8 | 13, 60 |

- **Packs keep up,** at a lag of 10 to 18 s. With one member starved throughout, it was 25 to 55 s. Drafts take no disk, and a storage node has 0.8 to 1.2 GB of memory.
- **The last minute's p99 against the first 20 s says little here.** It is 0.84 for c0cc54b2, but 0.42 for 0ff1cade, since a load that begins at its full rate makes the first 8 s slow. Against the middle it is 2.7. With six gateways the start was quick, and the ratio 2.5, so the target of 1.2 is not shown.
  In that minute one gateway's host lost 45%. While no host lost over 30%, its typical second had a p99 of 158, against 145 before.
- **Two slow gateways of three refuse work.** In the run of a996e567 one gateway's host lost 50 to 64% throughout, and from second 30 on a second one's lost 27 to 59%. Refusals came and went with that second loss, and the third gateway's loop was 74 to 92% busy.
  No code of the gateway or the client differs from c0cc54b2. Six gateways refused nothing, though the same two hosts lost 58 and 43% in the last minute. They take 1.1 cores more.

These are 3.8 s of c0cc54b2's last minute, in the first table's form. They fell into its worst stretch, with trains whole, and the recording may have added to that. The limit is 22 ms, or 38 by the mean round trip under this load, so that minute's p99 is 27 times the limit, and the middle's 10.

| phase | from | nodes | half done | 90% done | all done | spent, % | waiting for | last, % | most often last, and what its host lost |
|---|---|---|---|---|---|---|---|---|---|
| seal | its time | 1 | | | 4, 82 | 93, 5, 0, 1 | | | |
| receipts | the seal | 12 | 10, 66 | 30, 97 | 164, 464 | 21, 6, 30, 43 | shards | 68, 0, 16, 17 | one in 98%; 59% |
| certificate | the seal | 1 | | | 16, 154 | 82, 10, 0, 9 | receipts | | |
| proposal | the seal | 1 | | | 36, 218 | 23, 7, 10, 60 | the last gateway, and the train before | | |
| batches run ahead | the proposal | 67 | 6, 9 | 13, 20 | 28, 95 | 30, 1, 6, 63 | the slice and pushes | 53, 0, 34, 14 | one on that host in 11% |
| batches final | the proposal | 9 | 11, 21 | 13, 26 | 13, 26 | 29, 8, 19, 44 | votes | 40, 4, 26, 30 | one in 40%; 15% |
| verdicts final | their proposal | 9 | 20, 31 | 23, 35 | 23, 35 | 23, 7, 12, 58 | later blocks, and votes | 48, 7, 23, 22 | the same in 42% |
| gateways see it | final | 3 | 16, 51 | 49, 305 | 49, 305 | 74, 15, 0, 12 | the slice | 62, 15, 0, 24 | that host's in 78% |
| executors' results | final | 105 | 6, 10 | 28, 114 | 143, 306 | 24, 1, 32, 43 | the slice | 68, 2, 29, 1 | one on that host in 27% |

Packing is over the whole minute, in seconds. Its 24 packs had about 128 MiB each.

| phase | from | nodes | half done | 90% done | all done | why the last was last |
|---|---|---|---|---|---|---|
| built | its start | 1 | | | 2.5 on average | It is paced |
| built again in the other zones; verified | their start | 2; 1 | | | 2.7; 2.5 on average | Likewise |
| stored | the build | 12 | 6, 14 | 6, 14 | 6, 15 | The starved host's member, for half of the packs |
| ordered | the pack's first slot | | | | 10 to 18 | |

| % of a host's time in the last minute | computing | kernel and tunnel | waiting for the disk | lost | idle |
|---|---|---|---|---|---|
| median, most | 18, 27 | 19, 24 | 3, 4 | 12, 45 | 46, 66 |

## What one group packs

These loads are the peak's mix with larger submissions. The second had 62 refusals. The last had 76,000 of 1.1 million, with two of its three gateways on slow hosts.

| build | MB a second offered | for | packs' lag, s | storage's cores | worst host lost |
|---|---|---|---|---|---|
| the first form of the new packs, with 16 lots open | 120, of 16 KB | 150 s | 8 to 30, and 15 at the end | 10.4 | 44% |
| a later form of those, with 32 | 200, of 32 KB, through six gateways | 120 s | **110: packs all but stood** | 5.8 | 65% |
| faee27bb, with that host and the generator's replaced | the same | 120 s | 8 to 19 for 90 s, and 23 at the end, so about 170 MB a second in the last minute | 13.3 | 23%, and 40% in the last minute |
| a996e567 | 120, of 16 KB | 150 s | **77 and growing,** so about 75 MB a second in the last minute | 8.4 | 55% |

**The slowest member sets the pace,** since a pack of 7 of 12 needs every receipt. In the second run one member wrote 7 MB a second of its 65, and the other eleven waited with half a core each. In the last, one wrote 20 of its 40.
Since c7fec7a3 packs do without such a member once they are two minutes behind, which no run reached. 250 MB a second was not run.

## What stands in the way

1. **Slow hosts.** The bundles' median rises by about 3.5 ms for each point that the machines lose. Calm ones would show whether the code is within twice the limit, and these never were calm for long.
2. **A gateway's loop, and only three of them.** One is 50 to 85% busy once it carries half of the peak, so a second slow one refuses work.
3. **The client's returns to a starved gateway,** which also refuse work in a zone's outage. It had left one, but gave it 400 to 4,300 submissions in single seconds, once a second gateway's host lost 30%. Around those seconds the p99 was 500 to 1,040 ms, and between them about 200.
4. **One starved storage node** holds packs to its own pace for two minutes.
5. **The wait for the proposal.** A typical batch has its certificate after 16 ms and is proposed after 36, while the block then takes 11.
6. **A cold start.** With three gateways, a load that begins at the full rate has a p99 of 500 to 900 ms for its first 7 s. That was not traced.
