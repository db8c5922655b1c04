# Links that lose packets

**Problem.** On separate machines in four regions 80 ms apart, at 3,000 submissions a second, release 0.1.0 failed 7% of
bundles at 0.1% loss, and at 1% its log stopped for 12 s (not measured again here). `scripts/regions` shows the same on one
machine: at 1%, 11% committed, and the log stopped for 19 s.

## What a link needs

Reno's window averages 1.22/√p packets, and Cubic does no better at these sizes: 38 at 0.1% loss and 12 at 1%. At 80 ms
that is 0.7 and 0.22 MB a second. Each loss also holds up all that follows it, for a round trip if more packets follow,
and for two and up to 200 ms if none do.

| link | packets a round trip, at 3,000 a second | at peak | time that one connection is held up, at 1% and 3,000 |
|---|---|---|---|
| gateway to a storage node | 25 | 185 | a quarter, even with a window that sufficed |
| between sequencers | about 50, mostly small | | two fifths |

So a link needs more window than one connection has, and a way round a lost packet.

## Options

`scripts/regions link`, 25 s each, on a busy machine. Delays in ms, median and p99, of which 41 are the path's.

| messages | loss | one Cubic connection | BBR once a packet is lost | striped |
|---|---|---|---|---|
| 200 B every 4 ms | 1% | 57, 302 | 43, 156 | 41, 56 |
| 8 KB every 16 ms, urgent | 0.1% | 67, 270 | 44, 161 | 41, 52 |
| | 1% | 30% came | 47, 238 | 41, 117 |
| 6.4 KB of shards every 16 ms | 0.1% | 52, 1,085 | 44, 141 | 41, 74 |
| | 1% | 29% came | 51, 283 | 41, 170 |
| 53 KB, as at peak | 0.1% | 8% came | 47, 307 | 42, 125 |
| | 1% | none came | 123, 427 | 122, 251 |

- **BBR** ("Give a far link BBR once it has lost a packet", with linear timeouts for thin streams) is seven lines, and has
  the window. But messages still wait behind each loss and each probe, and hosts often do not allow it.
- **Striping** won. It works with Reno alone.
- **QUIC** was not built. Its streams would end the waiting, but a connection still has one window, and as far as we know
  quic-go offers only Reno and Cubic. It would also need a goroutine for each connection again.

The striped column is of the first version. It had the same pieces and copies, and dialled only when it lacked room.

## The whole network

`scripts/regions network`: 8 chains, a generator in each region, data in memory, one run each of 12 to 25 s from an idle
network that already loses packets. Other jobs shared the machine. All valid bundles committed unless a row says otherwise.

| step | loss | a second | bundle median, p99 | longest slot gap |
|---|---|---|---|---|
| connections dialled once room is lacking (with a costlier rig) | 1% | 3,000 | 2,061; 2% of all refused | 3,054 |
| dialled ahead, by the link's traffic | 1% | 3,000 | 530, 1,491 | 595 |
| | 0.1% | 3,000 | 476, 695 | 169 |
| and any order between sequencers | 1% | 3,000 | 511, 1,113 | 287 |
| and 15 spare connections that light traffic leaves alone; Reno | 1% | 3,000 | 501, 999 | 350 |
| and a first form of the share of connections, below | 0 | 3,000 | 457, 665 | 169 |
| | 1% | 3,000 | 497, 859 | 227 |
| | 0.1% | 12,000 | 547, 1,145, set by the first 2 s; then about 800 | 217 |
| its final form, with executors that run ahead, as no other row has | 1% | 3,000 | 442, 691 | 205 |
| one connection, as before | 0 | 3,000 | 463, 677 | 170 |
| BBR in place of striping | 1% | 3,000 | 832, 1,882 | 853 |

At 25,000 a second and 0.1%, 68% was served and the rest refused, with a longest slot gap of 355 ms.
We did not find out whether the links or the machine were the limit.

These runs had 18 cores or more. With 9 cores at 1%, striping gave 1,620 and 6,132 ms and some refusals, and BBR 1,039
and 2,798. Copies and their acknowledgements double the packets, which a starved machine cannot afford.

## A line that is too thin

`MBIT=80 scripts/regions network 0 3000` gives each region 80 of the 99 Mbit/s that it needs. The log stood still for 9 to 14 s.
We counted the bytes between regions by kind of message, second by second, and had expected to find shards being sent again.

**It was proposals.** After a first timeout the backlog made a proposal larger than 64 KB. It then no longer counted as urgent,
and got one connection on a path with 10% loss. It missed its view, and the next leader had the same backlog or more. Dead
views' proposals took 50 to 90 Mbit/s. Gateways noticed nothing for a second, since a router drops and does not queue.

| one run each, 10 to 15 s | offered | served a second | median of those (ms) | longest slot gap (ms) |
|---|---|---|---|---|
| before | 3,000 | 531; 629 | 20,298; 15,569 | 14,172; 9,019 |
| **proposals always urgent, with few batches of a lane; a ceiling on the gateway's window that follows loss** | 3,000 | 1,103 | 649 | 293 |
| the same | 12,000 | 1,205 | 4,699 | 504 |
| and no second copies on congested links, except between sequencers (not committed) | 3,000 | 1,155 | 504 | 227 |
| the second, on 43 machines with 27 Mbit/s between each two regions | 3,000 | 791 | 1,163 | 1,019 |

- The ceiling falls only if every quorum of storage has a congested member, so liars and a lost region cannot lower it.
- Giving up copies gained too little to keep. About 200 of the 320 Mbit/s go to what each slot costs whatever its load, to copies and
  to acknowledgements. Sealing less often on a full line might win some back, and was not tried.
- A sudden fourfold load is let in for about half a second before the loss shows, and then takes 6 s to drain.
- A machine so starved that it drops packets looks like a full line, and its gateway refuses work too.
- **Wrong guess.** Four batches of a lane for each block were too few. While nobody votes ahead a view takes a round trip, in which five
  are sealed. It is 16 now; the table's runs had four.
- **Not settled.** Later, while other work overloaded the machine, the longest slot gap was 890, 1,271 and 1,601 ms with 16, and 846 and 2,302
  with four and fewer copies. A limit that follows the time since the parent gave 729, 2,938 and 3,544, and was not committed. So on a full line
  a starved machine still pauses the log for seconds. Votes have links of their own, but share the router's queue with data.

## Wrong guesses

- **That leaving BBR ends its pacing.** Striped bursts of 53 KB took 101 ms at the median, and not 41. A socket that has
  once run BBR stays paced. Links now choose before they connect. Since the queueing discipline fq paces too, a write also
  takes at most a quarter of a window: with pacing on, that alone gave 54 ms.
- **That connections could be dialled after the first loss.** A handshake takes three round trips, a tenth of them lose a
  packet, and views timed out meanwhile. On a starved machine late acknowledgements also looked like small windows, and
  thousands of handshakes starved it further. So none is dialled while the round trip shows a queue.
- **That each connection's congestion control protects a full line.** A connection never sends less than two packets a
  round trip, and a region has over a thousand. So a link that loses over 5% halves the connections that its large
  messages may use, and at the last one stops sending copies. That did not cure the full line above. Judged over 200
  packets it also took 1% for a full line, and the median for 53 KB was 2,714 ms. Over 1,000 it is 120.
