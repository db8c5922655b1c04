# What the later fixes of 0.7.0 cost at the peak

Several fixes touch the main path: a lookup for legs without a position, comparisons in resolution and in the clients, a second decoder for the frames of packs, and the clients' turn to a gateway with room.
None was timed alone. The whole `peak` ran three times on each side of them, in turn, on 32 cores of an AMD EPYC.

| commit | bundles' p99, ms | cores | `vcpu_wait_s` |
|---|---|---|---|
| 58111d63, before | 390, 80, 79 | 18.5, 17.1, 17.0 | 3.1, 0.6, 0.5 |
| 556e2e21, after | 87, 82, 89 | 17.8, 17.2, 17.1 | 1.5, 0.7, 1.0 |

All committed, with no violation. The two calm pairs are 2 and 10 ms slower after, on the same cores. Three pairs cannot tell that from noise.
The peak has no EVM reads, no legs without a position and no small submissions, so it says nothing of those costs.
