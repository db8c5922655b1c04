# Short rounds for many chains

**Problem.** On [separate machines](shared-on-a-fleet.md), 400 chains had slots of 47 ms while no machine was full, and a bundle paid that five to eight times. A sequencer's loop worked 18 ms in each.

**Tools.** `BenchmarkSlot` runs seven real sequencers under a made-up load, and times their own code. The speed of the machine that ran it varied by half between runs, so only bytes and runs in turn can be compared.
The **noisy network** is a simulation of 7 sequencers, 12 storage nodes, 4 gateways and 16 chains with 500 bundles a second. Its links take 1.5 to 5.5 ms, and each node is paused for up to 50 ms at a time, for 2 to 30% of its time.
Computing is free there. `TestSlowLinksNeitherStretchSlotsNorBringAStorm` is a small form of it.

## No new block or slice

We had meant to give a shared executor one report for all its chains. But over half of a proposal was not reports: each share had a signature, a Merkle path and seven MACs. Blocks never stored those. So the block stays, and only the evidence has changed.
A **warrant** is a signature of a plain list of digests, with one MAC for each sequencer. A proposal has it once, with the bare digests of any reports that missed the block.

One report for a process would also have needed both primaries to make the same one. Their rounds differ, and a slow chain would have held up its neighbours.

| a slot of 16 ms, shared | 400 chains: proposal; all that a sequencer sends, KB | 1,000 chains |
|---|---|---|
| before | 206; 682 | 704; 2,893 |
| warrants | 87; 567 | 311; 2,507 |
| and one message of slices, and one MAC of a vote, for each process | 87; 355 | 311; 1,949 |

Much of what is left at 1,000 chains is the overview, which every gateway and storage node gets whole. That is the one cost that grows with the square of the network. An overview for each gateway would end it, but clients verify that format, and
125 MB a second from each sequencer is bearable. For the same reason there are no feeders.

## The loop

| ms in a slot, three runs in turn | before | after |
|---|---|---|
| 40 chains | 0.70, 0.79, 1.06 | 0.67, 0.96, 0.86 |
| 400 | 4.0, 5.4, 5.4 | 4.2, 5.0, 5.8 |
| 400, shared | 4.0, 4.6, 5.5 | 2.8, 3.1, 3.5 |
| 1,000 | 14.5, 16.4, 18.0 | 12.8, 15.4, 16.4 |
| 1,000, shared | 12.1, 16.7, 18.4 | 10.4, 11.9, 12.6 |

**Building a block and voting on it are hardly quicker.** Slices are now cut as bytes, which we expected to halve both. It only spared the encoding for each follower. What is left is flat: copying, hashing and cold memory.

**Hashing on several threads lost again.** "Cut slices as bytes, and send a shared executor all of its own in one message" has it, and "Hash a block on the loop again" took it out. At 1,000 chains a voter took
4.5, 5.1 and 5.5 ms on one processor, and 5.2, 5.2 and 5.3 on six. Each step is under a millisecond and needs the one before. Nor would the block come sooner from a thread beside the loop, since the vote waits for it either way.

**Writing on several threads won.** Six peers had 300 KB after 1.08, 0.94 and 1.03 ms, against 1.58, 1.41 and 1.50 in turn. With 90 KB it gained a tenth.

A vote's MACs are now made while the disk takes the vote. Idle chains and their followers are no longer scanned in each slot. Neither was timed alone.

## Why slots stretched

Late reports and slow votes were taken for a lack of processor time. Slow links and hosts cause them too, and there a longer slot only adds to the wait. Nodes now say whether their machines are crowded.

| noisy network: bundles' median; p99; interval, ms | stretched as before | only if crowded |
|---|---|---|
| no pauses | 128; 195; 32 | 106; 126; 14 |
| pauses of up to 20 ms | 136; 194; 29 | 118; 159; 15 |
| of up to 50 ms | 158; 263; 34 | 125; 208; 17 |

**The first version still stretched on real machines,** to 30 and 47 ms. It left stolen time out of the count, so a machine that was 30% busy and lost 55% to its host seemed crowded. And it counted late chains on crowded machines, of which one shared executor has
more than the eighth that it takes. That cause is inferred, since the nodes' word was not recorded. Stolen time now counts as idle, and most executors must be crowded.

On the next fleet the interval stayed at 16 to 21 ms, and a block was final 13 ms after its arrival. Yet slots came every 25 ms, or every 32 with an interval of 24. A seventh of the views were skipped, and two sequencers' clocks
differed by 40 ms. A leader whose clock is behind counts from the parent's arrival, so each grace then adds to the interval. With such clocks the noisy network's slots took 19 and 20 ms in place of 16 and 17.
"Try making up for a late block without the clocks" brought that to 18, and the bundles' median from 120 and 124 to 117 and 119. That was too little for a further rule about time, so it was taken out.

## The storms

Many timers had been kept quiet by the stretch. These are the counts in 6 s of the noisy network, with one seed.

| cause | remedy | before | after |
|---|---|---|---|
| Shares were resent by the clock, also while the log stood. A failed view had all executors sign again, and send to all. | A resend waits for three slots. After a failed view the same shares go to the source alone. | 4,494 messages | 2,380 |
| A chain whose reports take three slots heard nothing for two, and left its source. | Its patience allows for the slots that its last report missed. | 386 moves, without pauses | 12 |
| Every sequencer checked every share that it was sent. | Only the coming leader does. | not counted | |
| The seats of a shared executor moved one by one, and so spread over all sequencers. | A seat joins the source that brings the process its slots first. | not counted | |

A late share also went to a leader that had proposed already, and lost a further slot in the relay. It now goes to the next two, unless its machine is crowded.

| noisy network, four seeds | median | p99 | messages of resends |
|---|---|---|---|
| to one leader | 122, 131, 130, 121 | 201, 208, 217, 186 | 861 to 1,442 |
| **to two** | 117, 120, 119, 113 | 194, 193, 198, 179 | 273 to 651 |
| to all, two seeds | 116, 127 | 185, 199 | 238, 560 |
| to one, and certificates to all | 125, 129 | 203, 215 | 1,050, 1,134 |

Without the pauses of sequencers, of gateways or of executors, the p99 was 176 to 200 in each case. So no single further spare would gain much.

## On one machine

All of this together, in turn with the code before it, on 32 vCPUs. The host was busy during the first pair. Times are the bundles' p99 in ms.

| | before | after |
|---|---|---|
| `peak`, cut to 7 s | 102, 87, 86 | 97, 82, 82 |
| its sequencers' cores | 1.62, 1.52, 1.45 | 1.65, 1.49, 1.39 |
| `many-chains`, shared and cut to 11 s, at 25,000 a second | 142, 133, 125 | 216, 114, 98 |
| at 50,000 | 1,756, 247, 219 | 387, 205, 198 |

The targets of 80 ms and 0.6 cores are missed. At peak a block is final after 3.7 ms, and its reports are at the next leader after 7 on average. So a bundle waits for the interval, and only a shorter one would help.
A sequencer's time there is two fifths messages and a quarter signatures.

**Not built.** Trusting a vote to notarize by its link would save half of the votes' checks. But a node could then vote to finalize on a notarization that it cannot prove, and two liars could stop the log for good.

**Next.** At 1,000 chains a leader cuts the block, and only then do the voters. Sending the body ahead of the header would let both cut at once.
