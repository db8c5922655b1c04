# Why slots stay at 16 ms, and bundles skip a stream's pause

**Problem.** At `peak` the bundles' p99 was 0.88 times da203992's, and should be 0.82. [One pair of runs](peak-tail.md#what-lost) had promised 3 ms for each millisecond off the interval.

**Method.** On 32 vCPUs, variants took turns of 0.7 s within runs of 29 s, so they met the same host. Each got the bundles that were sent in the middle of its turns. The first second is left out, and the builds
traced their messages, so these figures cannot be compared with those of whole runs. Most runs met a busy host. The code is in the commit "Keep the prototypes of an elastic beat".

| a bundle with a deciding leg, mean ms, in one calm run | until its batch leaves | storing | until the proposal | further slots | results | way back |
|---|---|---|---|---|---|---|
| **16 ms** | 12.4 | 5.3 | 2.5 | 32.0 | 10.5 | 3.0 |
| 13 ms | 9.2 | 6.2 | 3.6 | 26.5 | 10.8 | 2.0 |
| elastic | 10.8 | 6.0 | 4.6 | 29.1 | 10.6 | 2.2 |

## Taken: no pause before a bundle

A busy stream pauses for 2 ms between frames, in each direction. A bundle, or its ending, now cuts that pause short. The TypeScript client never paused.

| mean ms saved, of bundles that took under 130 ms | three runs on a busy host | 12 chains on 8 cores, one run |
|---|---|---|
| from the Go client | 2.0, 0.8, 1.7 | 0.7 |
| from the gateway | 1.3, 0.9, 1.1 | 1.1 |

The nodes' cores moved by up to 0.3, in both directions. Those runs had no bound on the further frames. The product's bound, twice as many frames, was not timed by itself. The calm runs below have it.

## Not taken: shorter slots

The **elastic** beat lets a leader propose after 13 ms if no batch or report is on its way, and otherwise as soon as that has come. So nothing should miss a block that would have made one at 16 ms.

| four calm runs | bundles' p99, ms | cores | deciding bundles that took a further slot |
|---|---|---|---|
| **16 ms** | 76.6, 76.5, 78.8, 78.9 | 13.8 to 14.3 | none |
| 13 ms | 71.8, 72.6, 78.4, 71.5 | 15.4 to 15.9 | 1.3 to 3.0% |
| elastic; gateways aim 1 ms under the shortest of five gaps | 80.1, 80.2, 81.1, 83.0 | 14.6 to 14.8 | up to 0.6% |
| elastic; gateways always aim at 13 ms | 84.0, 83.9, 87.5, 88.5 | 14.5 to 14.8 | up to 1.0% |

| one run in which the host kept cores waiting for 74 s | 16 ms | 14 | 13 | 12 |
|---|---|---|---|---|
| bundles' median; p99 | 61; 115 | 66; 136 | 67; 132 | 72; 185 |

A slot's last report reaches the next leader after 10.5 ms, and after 13 in a tenth of the slots. So 13 ms leaves no slack. It buys 4 ms for 1.5 cores on a calm host, and loses on a slightly busy one. 14 and 15 ms were not run on a calm host.
With 12.8 ms, `full-small` and `many-chains` were about as with 16, in one run each: both fill the machine, and slots stretch.

**Wrong guess.** I expected the elastic beat to have the best of both, and with 12 chains on 8 cores its last version did take 5 and 9 ms off the p95. But a gateway seals some 9 ms before the proposal, and can no longer know when that will be.
If it aims early, its batch waits. If it follows the median gap, the leader waits for it, and gaps stay near 16 ms. Aiming again at each proposal did not mend that. The slowest bundles meet both an early seal and long gaps.

In turn with those calm runs, whole runs of 11 s gave da203992 a p99 of 98, 89, 98 and 101 ms, and the better elastic beat 84, 80, 85 and 92.

## Also tried

| change | result |
|---|---|
| Only the contended chain runs ahead | Its bundles' results came between 1.3 ms sooner and 1.4 ms later, in three busy runs, and 0.2 sooner on 8 cores. A bundle still waits for its other chains |
| Each log prepares a random amount of room, so that nodes' slow writes do not coincide | 4% of the batches still met four such writes, against 3 to 4%. Meeting them costs about 1 ms |

I profiled the executors once more, and found no work for each slot that [the last search](executor-bounds.md) had missed. The target for cores stays **missed**.
