# Slots that follow events under a light load

**Problem.** At 100 submissions a second a bundle took 41 ms, with a p99 of 60 to 70, on a machine that was nine tenths idle. Its
work needs about 15. The rest was waiting for the beat of 16 ms: once for the gateway's seal, and once for each of two or three slots. Storage
nodes added up to 2 ms, by waiting for other gateways' batches that were not coming.

The beat is right at peak, where half of the CPU time is paid once a slot. So the question was how to leave it when slots are cheap.

## Chosen: a beat that follows what slots cost

`ledger.Load` keeps a mean of the last slots' cost, counted in sections, batches and bytes. The beat is the interval times that mean's share of a
full slot. The cost of a second then stays under that of a fully loaded log, whatever the traffic is. Leaders, gateways and storage nodes all follow the
overview, so each works out the same beat, and no message or mode is needed. Voters still allow a leader the whole interval, so nobody is blamed for disagreeing.

Three runs of each, in turn, on 32 vCPUs. `light.toml` ran for 8 s, so its p99 is the third slowest of 240 bundles. The others are `peak.toml`'s mix for 5 s.

| load | variant | bundle p50 (ms) | p99 | cores |
|---|---|---|---|---|
| `light.toml` | before | 41 | 63, 60, 70 | 2.4 |
| | the beat alone | 15 to 17 | 36, 25, 34 | 3.3 |
| | and a leader waits 1 ms for a report's second share, and streams do not pace lone requests | 15 | 22, 51, 32 | 3.0 |
| | and executors run ahead | 12 to 13 | 19, 18, 21 | 3.5 |
| 1,000 a second | before | 42 | 66, 65, 66 | 5.0 |
| | as the third row | 25 | 41, 40, 47 | 9.1 |
| 2,500 a second | before | 45 | 69, 67, 68 | 6.7 |
| | as the third row | 32 | 75, 51, 59 | 9.4 |
| | with a full slot at 96 sections, not 64 | 30 to 41 | 51, 52, 85 | 11.8 |

Those runs priced a batch at 4 sections, and let slots be 1 ms apart. Middling loads paid four cores for that, a quarter of it in storage, so a batch now counts
for 6. The change to streams was not timed alone, and was left out. Running ahead stays a setting, since it runs each call twice.

## What counts in slots

Deadlines, patience and a gateway's view of a lagging chain all count slots. With slots of 4 ms, a chain that paused for a second would have had its
bundles aborted. So the log allows a gap under the interval only while no chain has owed a report for a heartbeat and four slots. That is a rule of the ledger,
so lying leaders cannot hurry a deadline either. Its price is that a dead chain takes everyone back to the old pace, until 280 slots after its last work.

One case is left. A deciding chain that has reported its slot owes nothing that the log can see. If it pauses just then and gets no other work, its bundles time out
after a quarter of the usual time at the least. That was [fixed later](bugs/quick-slots-hurry-a-deciding-chain.md).

With slots of 1 ms, a report took three or four slots to land in the gateway's tests. The pacing of hot keys took that for a queue, and a neighbour's bundles
waited 360 ms. So the least gap is a quarter of the interval. A round of votes takes about 3 ms anyway.

Quick slots overlap, so the leader after an executor's last final slot has often proposed already. A share then needed a relay, and was lost with a paused leader.
It now also goes to the leader after that one. In the simulated test of a paused sequencer, the longest waits were 89 to 133 ms at the old pace, 91 to 109
without that copy, and 81 to 107 with it.

In the test of disks that all turn slow at once, one seed of 60 now had a view time out: four voters waited for a fifth whose disk was slower still.
A voter now allows the others as much further time as its own vote took.

## Considered

- **A budget of slots,** with the old mean rate and short bursts. Deadlines would keep their length, but `light.toml` wants 140 slots a second, and the budget has 62.
- **A default `slot_micros` of 4,000,** stretched under load. Deadlines would last four times as long at peak, and existing networks would gain nothing.
- **Two modes, which each node picks from its own traffic.** A gateway that keeps the beat while leaders do not would aim at a phase that moves with every slot.
- **Slots that follow events at peak.** An earlier prototype took 17.9 cores for a p99 of 80 ms, against 13.2 and 85 (not measured here).

## The final design's figures

`light.toml` for 12 s, in six runs on another machine: a p50 of 15 to 18 ms, and a p99 of 33, 29, 26, 27, 27 and 34, on 2.9 to 3.5 cores. Those builds also had the executors'
direct notes. The middling loads were not timed again.

The load is [now judged by its rate](peak-tail.md#what-was-changed), and not by the size of slots.
