# On starved cores a network answered `unavailable` for a minute (no fault found)

**Found by** [a test of isolation](quiet-chain-is-shed-on-starved-cores.md), twice, beside 24 to 32 busy loops.

**The question.** Does something keep a network down once it has its cores again: a timeout that has backed off, a log whose time has fallen behind, or a doubted clock?

**What we tried,** once each, on real processes. The loops ran for 55 to 75 s and were then ended.

| load | busy loops | meanwhile | afterwards |
|---|---|---|---|
| 16 nodes on one core, up to 400 submissions a second | 200 | about 2 slots a second; the timeout reached 1.35 s | over 300 outcomes in the first 0.9 s |
| the same | 700 | 9 outcomes in a minute, the gateway not ready, slots up to 10.5 s old, the timeout at its most of 4 s | ready at once; within 0.8 s, 307 outcomes and a timeout of 41 ms |
| `TestASlowChainShedsOnlyItsExcess` on two cores | 32, on one of them | the bystander's p99 was 319 ms | it passed |
| the same | 48 | some `unavailable`; the bystander's p99 was 2.9 s | it passed |
| the same | 130 | commits came up to 8 s apart, and 24,458 calls got `unavailable` | the backlog committed in 2 s. It failed, since 82 of the bystander's calls got `overloaded`, as in the known issue |

**Result.** The outage shows, and lasts as long as the starvation. Nothing kept the network down after it, and the sequencer that we watched in the first two runs doubted no clock. We did not get a minute's outage from as few as 32 loops.
The machine of the first reports had other work too, which may explain that. Nothing was changed.
