# What a node's return costs

**Problem.** The worst windows of the fault workloads came when a node returned, and not when it was lost.

We listed, for each quarter of a second, the slowest bundles' stages beside each process's CPU time. The runs are cuts of the
workloads on 20 cores of a machine whose other cores were overloaded. Each figure is one run, so only large changes count.
What the protocols cost by themselves comes from the simulator, in `internal/gateway/returns_test.go`.

## Repair

With two nodes wiped at 12,000 a second, storage went from 1 core to 6, and the worst window was 1,514 ms. Each peer read
every section of a batch by itself, some 25 reads of about 1 KB, from a file without read-ahead.

| | storage's cores | worst window (ms) |
|---|---|---|
| before | 5.3 to 6.5 | 1,514 |
| one read for adjacent sections, and a pace that follows the slots | 2.5 to 3.7 | 210, 208 |

The slot after one with batches is due an interval later. If such slots come late, repair falls to its least rate, and it takes
4 s to regain the most. The least rate must still restore a quorum's margin soon. At 32 MiB/s a starved run of `storage-loss`
took 26 s of the 30 that it has, so it is 40.

Rejected, by argument: a thread of low priority, which would hold one of Go's processors while it waits, and the fetcher's own
window, which allows 100 ms of queue.

## Sequencers

A bundle takes up to 75 ms in the simulator. With one of seven dead already:

| | slowest bundle; longest gap (ms) |
|---|---|
| losing another, before | 186; 70 |
| its return, with history that takes 200 ms, before | 231; 106 |
| losing another, now | under 150; under 75 |
| its return, now | under 95; under 30 |

- A sequencer that lacked slots still voted to finalize, so the others took it for alive and waited for its turn. It now casts no
  vote while it is far behind, and stale votes count as silence.
- A follower moved to a random sequencer, which could be the dead one. It now picks a voter of the last slot.
- A sequencer that had missed an `Unfollow` kept sending slices, which hid that the new source was dead. That replica's reports
  then arrived only as resends, 100 ms late, for seconds. Stray senders are now told again.
- A follower probed a silent source before it left. If slots came in a row it now asks another at once, and keeps both until one
  answers. That took the worst loss from 154 ms to 135.
- Reports that had gone to a lost leader waited for their timeout. They are now sent again once a slot shows a failed view. With all seven
  up, a loss that causes no gap then costs bundles 87 ms in place of 115.
- Each lost leader made the primaries call their standbys. They now wait for a slice that shows the log moving.

The gap is one timeout: an interval, 36 ms and two views. We left that, since a shorter one would fire on busy machines.

## Executors

A primary that woke from 10 s of freeze held its own chain's bundles for 300 to 400 ms, for most of a second. By our reading it checked
the newest sections, and vouched for them, while it was still running old slots. The standby then went to rest, and had to be called
back. A primary now keeps its word back while the log has its peers' reports of slots well past its own. In two runs at 15,000 a second
that chain no longer stood out.

## A whole layer

| cause | change |
|---|---|
| what had waited through the outage came out late, which narrowed the windows: refusals for 2 s more | no window narrows in the first second after an outage |
| gateways took a second of load before they refused | they refuse after 0.1 s if too few nodes can be connected to |
| restarted nodes had forgotten their followers and batches, and the resends came up to 0.4 s later | they say that they have started. In the simulator, saving resumes after at most 90 ms in place of 400 |

## Not shown

A gateway now takes clients only once its links are up, and a node that is not ready asks the kernel for long turns, so that others
go first. With both, the worst window of a cut of `every-layer` went from 354 ms to 295, which is within the noise. An executor's replay
still takes one to two cores for some seconds, and has no pace of its own: it has to outrun its chain.

On 20 starved cores at the full peak, `storage-loss` and `every-layer` each committed everything in one run, where a cut of the second had
refused 3% before. Their worst windows were 941 and 850 ms, but the slowest bundles of seconds without a fault took 200 to 600.
