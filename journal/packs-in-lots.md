# Packs in lots of 128 MiB

**Problem.** On 12 hosts at the peak, [packs fell behind the log without a bound](bugs/large-packs-fell-behind.md). Even without that feedback they could not be prompt: a range took 16 s to fill, held 820 MB, and was then built, verified, copied and stored, one step after another.
The targets were a steady lag under 30 s, 100 MB a second for one group, and half of the 3.3 cores that packs took at the peak on one machine. **The first two are met, and the third is missed.**

**Method.** The machine had 32 vCPUs of an AMD EPYC. Runs on 12 hosts had 8 virtual cores each, in three zones, and their hosts took 5 to 60% of the time. Those runs are from [the peak for minutes](peak-for-minutes.md), and I did not make them. Each figure is from one run unless it says otherwise.

## The roofline of a byte

Four members must each check a pack, since three may lie. A check codes every section again, which hashes 3 bytes for each, and hashes the pack's 12 stripes, which is 1.7 more. Every member then checks its stripe as it comes, and once more as it reads it back.

| for each saved byte | before: one zone | three zones | now: one zone | three zones | the least |
|---|---|---|---|---|---|
| fetched as shards, decoded and compressed | 1 | 3 | 1 | 3 | 1, or 3 if nothing is to cross zones |
| read from a draft and verified | 4 | 4 | 3 | 1 | 3, or 1 |
| bytes hashed | 26 | 36 | 22 | 22 | 22, with these formats |
| bytes sent | 5.3 | 6.5 | 5.3 | 4.5 | the same |
| bytes written to drafts | 3.4 | 6.9 | 0 | 0 | 0 |
| bytes written for good | 1.7 | 1.7 | 1.7 | 1.7 | 1.7 |

These are counts, for a pack that nothing delays. Before, one that was 30 s late was read by eight more members. At 2 GB a second for a core, the hashing alone is 0.55 cores at the peak.

## The design

| part | what it does | why |
|---|---|---|
| lots | From version 7 on, a pack also ends with the slot that brings its sections to 128 MiB | Each step is then short, several packs are at work at once, and a draft fits in memory. Release 0.6.0 signs for no such pack, so earlier slots keep whole ranges |
| weights | Each member adds up the lengths in the overview that it follows anyway, and reads back only the slots before its start | All find the same ends without a message, so no liar has a say |
| vouchers | The builder and each zone's copier vouch for the root that they got. The rest verify a draft | They have checked each block and section that went in, and the builder now reads each frame back. At most three count, so one member still reads the pack as a reader would |
| pace | A step takes 25 ms for each MiB, less a 24th for each lot that waits. Three lots are begun, and one more for each four that wait | The steps speed up until they match the log, at any load, and a backlog is worked off at a few times the log's rate |
| clocks | A lot's turn does not run while earlier lots move, and runs eight times as fast once 16 later ones have their vouchers | A backlog calls in nobody, and an idle builder costs 15 s |
| readers | One more steps in after 15, 30 and 60 s, and no further one. A copy changes its source and keeps its rows. A job ends once it is needless | |
| slow members | A member's late receipts add up, less the time that each ordered pack wins back. At 15 s others take its roles, and at two minutes packs do without it | Before, a member that was always 119 s late was never done without |

**A start had to change too.** A node skips the wait for its old receipts if no range had ended before its start. With lots it cannot know that, since it may have read a few slots more than it now learns of, and any of them may have filled a lot.
Waiting always would have held up each start in an idle log. So a node signs for a lot only once the log is that many slots past its end. `TestAStartWaitsOutItsReceiptsOnlyIfALotHasEnded` has both sides.

## Figures

| on 12 hosts | lag | |
|---|---|---|
| the peak for 240 s, before | 130 s, and growing | bundles' median and p99 of 171 and 1,389 ms, and 9.6 cores in storage |
| with lots, as first built | 7 to 12 s, and once 16 | 122 and 482, on 6.3 cores. Each pack was built once, copied twice and read once |
| later, with other work too | 10 to 18 s, and 16 at the end | a p99 of 705 in the first 20 s, 216 in the next 160, and 592 in the last minute, when one host lost up to 60% |
| 120 MB a second, with 16 open lots | 8 to 30 s | one host lost half of its time |
| 200 MB a second, with 32 | 8 to 19 s for 75 s | then a host lost half of its time, and packs took 170 MB a second |

On one machine, `scripts/figures --also packs workloads/peak.toml:56` ran in turn on 0ff1cade and 59fcb6d7. The later commit has other work too, so this is not the gain of lots alone.

| run, in order | the host's wait, s | bundles' median, p99 | storage's cores: whole run | from 20 s on | lag, s |
|---|---|---|---|---|---|
| before | 290 | 148, never | 2.6 | 2.0 to 5.9 | |
| after | 10 | 57, 104 | 3.9 | 3.8 to 4.8 | 8 to 11 |
| before | 39 | 61, 197 | 3.3 | 2.7 to 5.4 | |
| after | 48 | 61, 265 | 3.9 | 3.8 to 5.0 | 8 to 11 |
| before | 83 | 64, 709 | 3.1 | 2.6 to 6.7 | |
| after | 140 | 76, 289 | 4.0 | 3.7 to 5.5 | 7 to 12 |

Storage takes 1.3 cores there without packs. So packs now take about 2.9, against the 3.3 of [earlier runs](packs-at-the-peak.md). **A run of a minute takes more than before,** since the old packs had only begun by then, and the new ones cover four fifths of it.
Drafts of the data stripes alone took the memory of twelve nodes from 5.3 to 4.0 GB. No other change was timed by itself.

## What it costs

- **Memory.** A node holds up to four drafts of 128 MiB, and keeps their buffers for two minutes. The twelve nodes of one machine took 4.0 GB at the peak.
- **More packs.** A year at the peak has 12 million in place of 2. A start reads their list, at 0.5 µs each without the index's own scan, so at least 6 s for each such year. A new disk that adopts an archive checks six times as many files.
- **Version 6** keeps its large packs. They get the cheaper vouchers and the pace, and so lag more: the one that I saw was ordered after 41 s of load.

## What lost, on paper

| option | why |
|---|---|
| Whole ranges, built and sent as the log grows | No new cut, and no more packs. But rows would travel before they have a root, which is a second protocol beside the one for late and old members, and a stripe can be written only once it has its name |
| Lots of a fixed 128 slots | A light log would make one a second, and a slow one makes them large again |
| The builder says where its lot ends | The next lot could begin only then, so one builder's speed would bound the group |
| Four builders, and no reader | A build costs about twice a verification, and a fault in the format's writer would pass all four |
| Lots of 64 MiB | Half the memory, but the log orders at most four packs a second, which would be the limit at 250 MB |
| Doing without the member that a backlog waits for most | In a long backlog that is always somebody, and all of its packs would be a sixth larger for good |

## Wrong guesses

- That a network begins on version 7. It switches there after some slots, so my first run had one pack of a whole range.
- That 16 open lots were enough. At 120 MB a second one slow host's lots filled that window, while eleven members idled.
- That a wider window was enough. At 200 MB a second a member that had lost two thirds of its time held packs to three in two minutes, and counted as present. Hence the count of its delays.
- That an upload has ended when its call returns, and that all members are shown the same empty slots. [Both were bugs](bugs/lots-trusted-uploads-and-empty-slots.md).
- That a lot's clock could simply wait for the earlier ones. One missing receipt then cost a wait for each open lot in turn.

## What stands in the way

One profile of 45 s at the peak, on a quicker machine with one zone, had 3.1 cores in storage:

| cores | for | what it would take |
|---|---|---|
| 0.38, and 0.13 for checking the chunks | three verifications | Nothing in this format. A section's root is that of all 12 shards, so each check hashes three times its bytes |
| 0.18, 0.13 and 0.16 | the build, decoding its sections, and reading their shards from the disks | Recent shards in memory would save the last |
| 0.94, with the live batches' | messages, TLS and waking threads | Longer chunks on the wire, and fewer steps of the pace, each of which wakes a thread |
| 0.16 | writing stripes, and reading them back | Comparing them with the draft would save 0.05 of hashing, but miss a draft that has changed in memory. A verifier could keep its own stripe, for 0.04 |

The hashing that safety needs is 0.55 cores, so half of 3.3 would leave 1.1 for all else. I counted on drafts and the fifth pass being most of the rest. They were not: it is spread over copies, system calls and wake-ups.

- **The slowest member sets the pace,** since 7 of 12 needs all twelve. That is why 250 MB a second was not reached on hosts that lose time.
- **A late member that keeps up is not done without.** Only the wait for its receipt alone counts. With one of seven real nodes stopped for 2.4 s at a time, the lag swung between 94 and 134 s, and that count stayed 34 s below it.
  When it ran for half as long between stops, the count reached two minutes in one run of two, at a lag of 158 s. Counting the whole lag would blame one member for any backlog.
- **Builders are drawn by their slots,** so one may get several lots in a row. Going round would need the count of a range's lots after a start.
