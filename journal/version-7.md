# Version 7 of the rules

It has every fix that changes a result or a format. It was opened empty, with sums of its own, and is the first that a network reaches without an outage.

## How a new network comes to it

A new genesis still has version 5, or 6 if it states quorums. Its first block switches to 6. The log then switches to 7 as in any upgrade, once the nodes have said that they know it, and the chains follow.

| option | why it lost |
|---|---|
| A genesis of version 7 | Installed clients of 0.5.0 and 0.6.0 could not read it, and no chain could begin with a program of 0.6.0 |
| A first block that switches straight to 7 | Nothing tells the sequencers that the other nodes and the chains' programs know it |

So a new network runs under version 6 for its first slots, and for a day if one of its nodes never starts. A chain whose executors never start stays late, and what chains share waits with it. `status` names both.

The switches took four rounds of a second, and tests that counted the registry's changes raced them. Two tests of faults also paused executors at once, and so met version 6.
A sequencer now begins a round with each switch of the log, and tells its finding as soon as every seat has answered. While the log has ordered no work, a node need not be fit yet, since nobody needs a way back. The switches then take the first few slots.
And whatever starts a whole new network, such as `up`, calls it ready only once its gateways have learnt of the last switch.

## What the first fixes cost at peak

`peak.toml`, whole, three runs in turn with b351aa6b, at 200c0f0f and again at d6ba31ed. Both have values which own their bytes, the sequencers' pieces and the stripes' states. They also have the pacing of packs from 44bf69d6, which is the likely cause of the gain. No change was timed by itself.
Five pairs of six were better. The run of 285 ms had a calm host, and is not traced.

| | b351aa6b | 200c0f0f | b351aa6b | d6ba31ed |
|---|---|---|---|---|
| bundle p99, ms | 195, 114, 138 | 89, 94, 101 | 255, 117, 123 | 87, 110, 285 |
| cores of all nodes | 18.3, 17.1, 17.2 | 17.0, 16.9, 17.0 | 18.6, 17.1, 17.5 | 17.2, 17.3, 17.3 |
| seconds that the cores waited for the host | 80, 2, 1 | 3, 2, 2 | 3, 1, 1 | 1, 2, 3 |
