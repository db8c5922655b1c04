# Each zone feeds its own executors

**Problem.** At the peak in three zones, each saved byte crossed between zones 4.9 times, which at list prices is $154,000 a year. An earlier study (not my run) split that
into 2.15 for shards, 2.06 for pushes, 0.35 for the sequencers and 0.27 for results. The least is 2.0, since each zone has an executor. The target was 3.0.

## The design

A zone's four storage nodes get a whole copy in shards anyway. One of them, the **feeder**, gathers those, decodes the sections and pushes them to the zone's executors. The gateway plans each batch:
it names the feeder and its helpers in their `Store`, with what to deliver to whom. Nodes learn each other's zones from the greeting of a link. A follower also prefers a sequencer of its own zone.

| case | what happens |
|---|---|
| A zone has fewer nodes than a section needs, as with 12 in four zones | The gateway adds the missing shards to the feeder's `Store`. A quarter of a copy crosses, in place of a whole one |
| A node is down, or its receipts are slow | It is left out of the next batch, and its shard is added in the same way |
| A feeder or a helper lies, or a link inside the zone is broken | The executor fetches the section and says `Unfed`. It then gets direct pushes for a time that doubles with each relapse |
| A storage node that is no feeder sends false pushes | A gateway's own push goes before a fed one, so it can force direct pushes and no more |

Nothing in this is checked against a root before the executor, which codes every push again as before. So no promise depends on it.

## Figures

`peak` in three zones for 10 s, without archives, in turn on 32 vCPUs. The host was very busy: it kept the processors waiting for 195, 86 and 66 s in the first column's runs, and 77, 81 and 7 s in the second's.
So the bytes and cores mean something, and the times only that no large loss shows.

| | direct pushes | feeds |
|---|---|---|
| bytes across zones for each saved byte | 4.99, 4.93, 4.89 | **2.78, 2.74, 2.72** |
| of those, from gateways | 4.45, 4.33, 4.30 | 2.24, 2.25, 2.23 |
| from sequencers, which is the gain of following in the zone | 0.22 (overloaded), 0.33, 0.34 | 0.26, 0.23, 0.25 |
| cores of gateways; of storage | 3.3, 3.3, 3.4; 1.0, 1.4, 1.3 | 2.8, 3.2, 2.7; 1.8, 2.1, 1.7 |
| bundles' median, p99 in ms | 2,277, never; 129, 420; 93, 209 | 98, 770; 127, 333; 61, 221 |
| sections that were fetched, of about 120,000 | 0, 0, 0 | 15, 0, 2 |

## What lost

| option | why |
|---|---|
| The zone's gateway as the feeder, as in the study's prototype (4.8 to 2.8, for one more core; not my run) | Gateways' loops are the busiest just when shards arrive. It also needs a gateway in each zone, links between gateways, and four transfers in place of three |
| Whole batches through one node in each zone | The study measured 2.6, but 8 ms more until the certificate |
| Storage nodes send their shards to executors | Four messages for each section in place of one. [Pulling](executor-pushes.md) showed what that costs |
| A direct push for a zone that lacks a receipt | A certificate never waits for the last three, so some zone always lacks one. It also misses a feeder that lies. Only the executor knows whether it was fed |
| The gateway tells each executor who its feeder is | It is one more state to lose in a restart, and a liar can be named all the same |

The links from feeders to executors were at first dialled for their first push. The slowest bundle of a load's first second then took over 400 ms, where it takes 100 to 140 without zones. Nodes that name a zone now open them at the start.
With that and with packs, `bytes-at-peak` for 15 s had a p99 of 84, 102 and 349 ms on a host that grew busy, where it had 195 and 179. It sent 2.72 across zones, and kept 1.88.

**Wrong guess.** I first fed only while the beat was at its longest, to spare a light load the further hop. But the beat follows the number of sections, and not their bytes, so one busy chain was never fed.
Under a light load sections reach the feeder whole, and it waits for no helper. Its push then takes two hops, as the proposal does. That load was not timed.
