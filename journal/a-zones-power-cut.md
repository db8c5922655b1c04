# A zone's power cut

**Problem.** On the production page's 12 hosts, one zone lost its power for 10 s at the peak, and work was refused for about 20 s (an earlier run, not mine). None should be refused after the first 2 s.

**The limit.** Two zones have the processors: their hosts were 25 to 55% busy during a cut. But they have no spare member. Every certificate needs all 8 storage nodes, every block all 6 sequencers, and every outcome both executors.
So the slowest of eight machines sets the delay, and nothing need be refused while that machine keeps up on average. The two gateways' loops are the other bound: they were 65 to 100% busy.

**Method.** The runs on 12 hosts are those of [the peak for minutes](peak-for-minutes.md), one draw each, with every node's metrics read once a second. I read their records, but did not make them.
Runs on one machine pinned each zone to 6 or 7 cores. Other work shared those, so they gave leads and counts, and no times.

## What was refused

| at 0ff1cade, 12 hosts | refused | when, and why |
|---|---|---|
| the peers get resets | 96 | at the returning gateway, in its first 2 s |
| the same, behind a backlog of packs | 12 | likewise |
| a silent cut, and one surviving machine lost 75% of its time to its host | 183,000 | throughout the cut, and for 4 s after it |
| a silent cut, and one machine's sequencer and storage node stopped for 0.45 s of every 0.6 | 42,513, and 16,440 reads | throughout the cut, and 14 at the return |

So the loss of a zone alone refused nothing. The long refusals need a slow machine among the survivors, which a spare member hides at all other times.

## What fed itself

**The windows took a slow machine for a queue.** A window holds what its stage gets done in about 0.4 s. With one machine pausing, saving took 0.7 s whatever was in flight. So each narrowing lowered the rate, and that
narrowed the window again, down to its floor of 2,560. Each gateway then passed 3,600 a second with its loop half idle, while 20,000 waited in front of it. The chains' windows did the same.

A gateway knows when a quorum is bare: as many sequencers are skipped, or storage nodes silent, as may be absent. It then counts slots as being as far apart as its longest recent pause in saving, up to a second.
That one delay sizes all windows, and the wait before `unavailable`. Reads are no longer refused for work that only waits out such a pause.

| option | why it lost (none was built) |
|---|---|
| Count pauses at all times | In a flood, a wider window makes larger slots, which come further apart and widen it again |
| Learn the least delay with the window at its floor, as some congestion controls do | A network that really is slow looks the same. And by arithmetic it needs seven rounds, or 5 s, to open again |
| Go by how soon half of the receipts come | It shows a slow storage node, but not a slow sequencer |
| A higher floor | Every flood would wait longer |

**The client gave a cold gateway more than its share.** As soon as the returning gateway answered a ping, it counted as sound. That made room to leave the survivor that had grown slow by carrying the outage, so the newcomer got both shares
and the requests that were under way. Its machine was starting ten executors, and its windows knew nothing. A busy Go client now gives such a gateway its routes back in eight steps over 5 s, and leaves no other gateway meanwhile.

I first had it get only probes for 5 s, as one that lags does. But the client stops avoiding any gateway once another has 4,096 requests open, which the survivors had. The TypeScript client is unchanged.

**Gateways kept what they sent to the dead.** Each copied 45 to 60 MB a second into buffers, on its loop, and the next failed dial dropped them. A link whose last dial has failed now keeps 64 KiB, and encodes nothing more.

**A restarted storage node repaired at the rate for a lost disk.** Batches that a node has only missed [begin at 8 MiB a second](tails-of-faults.md#repair-sped-up-until-it-hurt). But a later change kept a restarted node unready until it had them, and the pace went by readiness.
So a zone's four nodes fetched 150 MB a second from the survivors, three times the live load. They now fetch about 32 while the log is stretched, and for 4 s after.

## What it gains

| each change by itself | without | with |
|---|---|---|
| windows: a model of one gateway at half of the peak, whose log stands for 0.7 s at a time | 86,072 refused in 10 s | none |
| client: the returning gateway's share in its first 2 s, of which half is its due; and while another gateway lags | 47%; 70% | under 20%; under 20% |
| links: messages encoded for a dead peer, of 101 | 101 | under 10 |
| repair: MB a second that a zone fetches in its first seconds, on one machine | 100 to 150 | 25 to 33 |

| all together, 12 hosts | refused submissions | bundles' median in the cut, ms |
|---|---|---|
| with the stopping machine: 0ff1cade | 42,513 | 1,100 to 2,400, or never |
| with the stopping machine: 32695361 | **none** | 850 to 1,430, and 140 from 4 s after the start |
| with the stopping machine, and two more that lost half of their time: faee27bb | **none**, and no read failed | 1,240 to 2,440 |
| a silent cut: 32695361 | none from the cut on | 230 to 1,070. The generator lost 55% to its host, and had 4,228 refused before the cut |

The second run still failed 4,910 reads, which led to the rule for reads. Its returning executors were ready after 1 to 8 s.
The third was close: the log stood for up to 1.95 s, and the gateways said `unavailable` 18,000 times, which the client got past by trying again.

**The price.** With a bare quorum, work that is not refused may wait 2 s longer. And the zone's storage nodes were ready after 37 s, where they had taken 13 to 17. The batches that they lack meanwhile have all the holders that their certificates name.

**Wrong guesses.** That the returning executors' fetches were the cause, as they are on one machine: on 12 hosts the whole return added about a tenth to the survivors' processors.
And that a client does harm by leaving one of three gateways that stutters. In two long runs, the seconds with one left had a median and p99 of 163 and 307 ms against 178 and 396, and of 116 and 195 against 117 and 209.

## The busy host's 7,700 refusals

One run of `peak` at b351aa6b on a busy host refused 7,832 submissions, nearly all as `unavailable`, with a p99 of 2.1 s. Its logs are gone, so this is by reproduction.

- Stopping each process at random for a tenth of its time, 30 ms on average, refused none in 45 s. So a busy host alone does not do it.
- Only a gateway that has saved nothing for a second says `unavailable` to all. The client then keeps 8,192 submissions to try again, and fails the rest. So 7,700 at the peak mean that nothing was saved for about 1.65 s.
- Stopping all storage nodes for 1.7 s gave 9,231 `unavailable` and 99 `overloaded`. The gateways of 0.5.0 refused alike: 22,822 times against 19,726. So the rule is not new, and the stall is.
- What is new is that packs make all twelve nodes delete their segments in the same second. On one shared disk, that [held up every sync](freeing-blocks.md) for up to 0.56 s on a calm host.

That a busy host tripled such a stall is inferred, and not measured. The deletion is now paced. The second stays: a longer wait would only keep a client at a gateway that is cut off.

## On one machine, and after a crash of all

These ran in turn on 32 vCPUs with nothing else, and the host kept those waiting for 3 to 36 s in each round. c7fec7a3 has other changes too.

| | 0ff1cade | c7fec7a3 |
|---|---|---|
| `zone-loses-power`, cut to 20 s: refused; unsent | 37,559, 2,971, 10,651; 22,377, 0, 0 | 4,833, 3,258, 7,020; 4,982, 0, 0 |
| its slowest bundle from 1 s after the loss until 1 s before the return, ms | 115, 124, 123 | 89, 101, 101 |
| `crash-at-twice-peak`, cut to 12 s: `recovery_ms` | 5,213, 5,331, 4,714 | 4,245, 4,843, 4,880 |

**Both targets are missed there.** No bundle failed during the cut. But the returning zone's 48 processes start on the survivors' own cores, and bundles then fail for 5 to 7 s. The two ranges overlap.

After the crash, the nodes took 39 s of processor time in their first 2.2 s, in one profile on a shared machine. No part is large: 4.7 s for the genesis, 4.1 for trees, 4.1 for handshakes, 2.9 for marking, 2.5 for Go's sweeper, and 1.5 for storage's scan.
A trial had standbys wait 1.5 s before they load, and left out the collection after loading. The log stood for 3.2 to 3.3 s in place of 3.6 to 3.7, but `recovery_ms` was 5,660, 4,161 and 4,177, with 1 GB more memory. Those four lines were not kept.

## What stands in the way

- **A start costs processor time,** which on one machine the live path then lacks. Loading a state has no pace, and putting it off only moves it into the backlog.
- **A bare quorum's failed views.** In the third run, sequencers gave up one or two views a second, and the log made 4 to 20 slots. At most three members are skipped, so one that pauses may take a dead one's place among them. That is read from the code, and not traced.
- **The gateways' loops.** Three gateways are 65 to 85% busy at the peak on these hosts, and two were at 65 to 100%. A surviving gateway on a slow machine would have to refuse.
- **A machine that is too slow on average.** Its executors are needed too, so their chains are shed as `chain_lagging`.
