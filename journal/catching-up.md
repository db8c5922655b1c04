# Catching up over a slow link

**Problem.** An emptied executor behind 20 Mbit/s, with 15 MB on each peer's disk, had received 133 MB after a minute and
stood at slot 11 of 3,710. Four timeouts each took a slow link for a silent peer, and asked again for what was on its way:
those of snapshot parts, shards, history and slices. The log's sections, which a snapshot makes needless, competed with it.

A core sees whole messages only, so waiting cannot tell a slow link from a loss. Each transfer now has other evidence.

| transfer | what decides |
|---|---|
| snapshot | a marker, whose answer queues behind the parts. Only a part that it has overtaken is asked for again |
| shards | a window that follows the delay, and a wait that allows for the bytes in flight while the node answers pings |
| history | pieces whose length follows the link, so that each takes about 200 ms |
| slices | repeats, which show that leaving a sequencer was futile. The follower then stays for up to 16 s |

While a snapshot comes, the log gets half a second of the link after 2, 5 and 11 s, and so on. If one such turn brings more
than four seconds of the snapshot did, the peer is stalling, and the log is held back no longer.

| | before | after |
|---|---|---|
| real processes, 20 Mbit/s, one run each | not in 60 s; 133 MB | 9.3 s; 17 MB |
| simulated, 12.5 MB to fetch and live traffic, at 1,000, 20 and 1 Mbit/s | | 1.02, 1.15 and 1.6 times the bytes needed |
| simulated, 24 MB of sections, at 1 and 20 Mbit/s, near and far | | 1.02 to 1.27 times |

**What failed.**

- Markers for shards too. A dead node answers none, so each cost the whole allowance for a slow link. With 8 of 12 down,
  reads took over 3 s. A ping on the prompt link tells the two apart.
- A first window of 16 MiB on far links moved 3.0 times the bytes at 1 Mbit/s. It now opens so far only after a fetch that
  took no more than a round trip.
- One turn in eight for the log, judged by all its bytes so far. A turn admits at least one section, which at 1 Mbit/s is
  more than its share, so the log outpaced an honest peer.
- A want that had rested went to the back of the queue. With a small window, the oldest slot then waited for all the others.

A snapshot's cost now includes what the last download took. By arithmetic, a busy chain behind a slow link would otherwise
follow each snapshot with another.

**Left.** The first choice between snapshot and log goes by CPU time alone, and may take the larger. Snapshots travel
uncompressed, with up to four times the live state. Repair of storage follows the same window, but has a fixed ceiling.
