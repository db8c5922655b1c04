# The first working version

The tag `first-working` is commit `b0130b5cc549d64a29d053b4d1b44b8b24a2f5ee`. Later versions are measured against it.

Three runs of `harborline-bench run workloads/peak.toml` (60 s, 40 chains, 2 million users) on a virtual machine with
32 AMD EPYC vCPUs and nothing else on it, whose host had other tenants. No run had a violation.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| valid bundles committed | 99.950% | 100% | 100% |
| bundle final, p50 / p99 (ms) | 123 / 1,324 | 110 / 232 | 118 / 424 |
| hot bundle final, p99 | 1,403 | 257 | 480 |
| four-leg bundle final, p99 | 1,219 | 239 | 421 |
| transaction final, p99 | 1,055 | 173 | 347 |
| saved, p99 | 1,039 | 130 | 243 |
| read, p99 | 161 | 84 | 141 |
| cores of all nodes | 23.4 | 23.1 | 22.9 |

Executors took 12.2 cores, gateways 4.2, sequencers 3.9 and storage nodes 2.6. Memory was about 14.2 GB, and 3.42 bytes
were stored for each byte saved. Three runs of `smoke.toml` passed, with bundles at 41 ms (p50) and 62 to 67 ms (p99).

**How far these figures carry.** One Ed25519 check took 46 to 48 µs on this kind of machine under load, where an
unshared core of the same family is said to take 29 (not our measurement). The same commit's CPU time differs by up to
a third from one hour to the next, with the host's other work. So only alternating runs compare two versions.

## In turn with commit e8521c1

Six runs of `peak.toml`, in this order, none with a violation. The first wait includes a 10 s warm-up load.

| version | bundle final, p50 / p99 (ms) | cores: executors, gateways, sequencers, storage | waited for the host (s) |
|---|---|---|---|
| `first-working` | 282 / never | 11.7, 4.1, 3.6, 2.4 | 236 |
| e8521c1 | 71 / 512 | 9.5, 5.1, 3.6, 2.1 | 108 |
| `first-working` | 82 / 148 | 11.9, 4.4, 3.9, 2.4 | 0.9 |
| e8521c1 | 58 / 84 | 9.4, 5.2, 3.5, 2.0 | 1.6 |
| `first-working` | 80 / 137 | 12.1, 4.4, 3.9, 2.4 | 1.0 |
| e8521c1 | 56 / 82 | 9.3, 5.2, 3.4, 2.0 | 1.8 |

## In turn: 5aa4aee and a95e55d

Six runs of `peak.toml`, in this order, none with a violation. The later commit has the new [beat](beat.md), later
[pushes](executor-pushes.md) and [checkpoints in plain files](executor-checkpoints.md). Its waits include other
workloads that ran after it: 2 to 5 minutes of them.

| version | bundle final, p50 / p99 (ms) | hot p99 | saved p99 | cores | GB | waited for the host (s) |
|---|---|---|---|---|---|---|
| 5aa4aee | 58 / 89 | 100 | 50 | 20.2 | 13.7 | 6 |
| a95e55d | 54 / 82 | 90 | 47 | 19.7 | 11.8 | 16 |
| 5aa4aee | 58 / 85 | 92 | 48 | 20.1 | 13.8 | 3 |
| a95e55d | 53 / 77 | 82 | 42 | 19.3 | 11.7 | 14 |
| 5aa4aee | 64 / 122 | 137 | 67 | 21.0 | 13.9 | 23 |
| a95e55d | 56 / 102 | 118 | 58 | 19.9 | 11.8 | 75 |
