# Where a gateway's loop spends its time

**Problem.** On separate machines a gateway's loop was 53 to 89% busy at 16,700 submissions a second, and at peak the four gateways take about 3.5 cores against a
roofline of 1.5. The aim was to halve the loop's work. **That was not reached.**

These are single profiled runs of 8 s on an otherwise idle machine of 32 cores, with [the new admission](one-admission.md).

| share of the loop's CPU time | `peak.toml` | `full-small.toml` |
|---|---|---|
| small checks of signatures and codings, run inline | 38% | 13% |
| writing to links | 19% | 11% |
| reading and decoding messages | 15% | 15% |
| handling them | 14% | 24%, of which reads' answers are 10 and opening excerpts 7 |
| taking submissions in | 3% | 9% |
| the loop's share of the whole gateway | 53% | 30% |

So admission and the table of flights are no lever. Most of the loop is work that it keeps so as not to wake another thread.

| change | gain |
|---|---|
| one admission | the loops' CPU time went from 14.8 to 14.1 s at peak, and from 12.9 to 12.7 s with small submissions. That is within the noise |
| the batcher keeps its memory for coding, and checks of nodes' signatures size theirs once | not timed. Those were 14% of the bytes that a gateway allocated in a small network |
| signatures are weighed before the loop, and excerpts leave it from 8 KB on, where it was 20 | not timed |

**The next step** is for a loop that is over a quarter busy, and has a second processor, to hand over its small computations and its writes. By the table that would halve it at peak, and cost
wakeups. It has not been measured.
