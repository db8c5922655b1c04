# Why peak takes 20 cores, and four times the peak does not fit

**Problem.** The goals were 10 cores at peak, 100,000 submissions of 2 KB a second, and 160,000 small ones. All three are
missed; [the figures](../docs/performance.md) say by how much. These profiles of the whole machine show why. Each is 5 s of
one run on 32 vCPUs of a busy host, before the leader's grace and the smaller page cache.

| cores of all nodes | `peak` | `four-times-peak`, saturated at 52,000 a second | `small-and-many`, at 93,000 |
|---|---|---|---|
| checking signatures | 3.8 | 5.0 | 7.6 |
| sockets and TLS | 3.8 | 2.6 | 2.1 |
| Go's scheduler and monitor | 2.7 | 1.6 | 1.4 |
| allocation, collection and copies | 2.7 | 3.4 | 3.3 |
| SHA-256 and erasure coding | 1.3 | 2.1 | 1.5 |
| page faults | 0.3 | 2.8 | 0.6 |
| disks and Pebble | 0.7 | 1.8 | 0.7 |
| all other code: calls, the state tree, encoding | 5.6 | 5.4 | 6.7 |
| in all | 20.9 | 24.6 | 23.9 |

No line is a third of the total. The machine gives the nodes
about 25 cores. At 160,000 a second the signatures alone would take 13.

**Designs tried.** [MACs](macs.md) saved about 2 cores at peak. [One processor, one timer and a small page
cache](cores-and-hosts.md) saved about 1.5 (an estimate from the parts). [Replicas that share their checks](executor-cpu.md)
saved 4 to 10% of the executors' time. [Longer slots](slot-pace.md) save 1.4 cores and cost more latency than that is
worth. [Pulling sections](executor-pushes.md), cached keys and a profile-guided build were all worse.

**Saved in 40 ms** was then missed by 6 to 8. A batch waits up to 16 ms for its beat, storing takes 7, ordering 6 and the client's
two ways 4, so the p99 has room for no missed slot, and a few in a hundred miss. Shorter slots did not help.

**Not tried.** Checking eight signatures at once with AVX-512 is the largest step left, but we had no library for it, and
state roots should not depend on curve arithmetic of our own. An event loop of our own might save 1.5 cores.
