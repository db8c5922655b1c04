# The figures of release 0.1.0

These were its manual's page on performance. [The rebuild](rebuild.md) is compared with them.

## At peak

`peak.toml` is 25,000 submissions and 50 MB a second on 40 chains. A target must hold in the worst of three runs.
The machine's host was busiest around run 3.

| | target | run 1 | run 2 | run 3 | verdict |
|---|---|---|---|---|---|
| bundle final, p50 | | 54 | 53 | 56 | |
| bundle final, p99 | 100 | 82 | 77 | 101.5 | missed in run 3 |
| hot bundle final, p99 | 100 | 90 | 82 | 118 | missed in run 3 |
| four-leg bundle final, p99 | 100 | 82 | 78 | 100.2 | missed in run 3 |
| transaction final, p99 | 60 | 53 | 47 | 66 | missed in run 3 |
| saved, p99 | 40 | 47 | 42 | 58 | **missed in all** |
| read, p99 | 40 | 33 | 32 | 35 | met |
| cores of all nodes | 10 | 19.7 | 19.3 | 19.9 | **missed in all** |
| memory (GB) | 16 | 11.8 | 11.7 | 11.8 | met |
| bytes stored per byte | 3.5 | 3.41 | 3.41 | 3.41 | met |
| valid bundles committed | 99.9% | 100% | 100% | 100% | met |

[The journal](baseline.md) compares earlier versions. A bundle's wait in run 2, by stage:

| | generator | admission | batching | storing | ordering | running | resolving | client and transit |
|---|---|---|---|---|---|---|---|---|
| p50 | 0.1 | 0.1 | 9.5 | 7.6 | 6.8 | 2.4 | 17.5 | 4.5 |
| p99 | 2.8 | 1.5 | 18.9 | 12.9 | 16.9 | 23.8 | 26.4 | 10.5 |

Its cost, by role:

| | 120 executors | 4 gateways | 7 sequencers | 12 storage nodes | generator (not counted) |
|---|---|---|---|---|---|
| cores | 9.5 | 5.3 | 2.7 | 1.8 | 2.2 |
| µs per submission | 381 | 210 | 109 | 71 | 90 |
| memory (GB) | 9.5 | 0.8 | 0.7 | 0.9 | 1.7 |

## Latency against load

![A bundle's wait against the offered load](first-release.svg)

This is peak's traffic at other rates, one run of 8 s each, on another machine of the same kind. Every
valid submission committed at each rate.

## Other workloads

| workload | runs | target | measured | verdict |
|---|---|---|---|---|
| `one-exchange` | 1 | 50,000 a second, p99 250 | 50,000, p99 121 | met |
| `idle-chains` | 1 | 2 cores, a lone bundle in 60 | 1.66 cores, p99 54 | met |
| `four-times-peak` | 1 | 100,000 a second, p99 250 | 49,900; the rest is refused. 79,200 in a run of 10 s on a calmer host | **missed** |
| `small-and-many` | 1 | 160,000 a second, p99 250 | 77,500; the rest is refused | **missed** |
| `cross-trades` | 1 | orders on both books succeed, p99 250 | all; p99 127 and 231 | met |
| | | bundles commit, or fail quickly | p99 328; one aborted as `busy`, after 85 | met |
| `overload` | 3 | no node dies, memory is bounded | none died, at most 15 GB | met |
| | | 90% of the rate that can be sustained | 77,300, 73,500 and 70,200 a second | met; see below |
| | | the last phase as fast as the first | p99 74, 80 and 80, against 81, 79 and 110 | met |

In [`steps.toml`](../docs/internals/benchmark.md#the-most-that-a-machine-can-carry) the machine nearly kept up with 60,000 small
submissions a second, and with no higher step. The most that it finalized at any step was 79,400. The floods got 97, 92
and 88% of that.

## Under faults

| workload | target | three runs | verdict |
|---|---|---|---|
| `leader-changes` | worst window 400 | 206, 163, 162 | met |
| | longest gap 250 | 86, 81, 89 | met |
| `storage-loss` | worst window 400 | 173, 198, 163 | met |
| | longest gap 250 | 37, 111, 50 | met |
| `every-layer` | worst window 400 | 364, 243, 252 | met |
| | longest gap 250 | 81, 104, 89 | met |
| `blackout` | recovery 5,000 | 1,891, 2,070, 2,245 | met |
| `hot-chain-lags` | worst window 1.5 times peak's p99 | 92, 114, 119 | met narrowly: peak's middle run allows 123 |
| | recovery 3,000; 1,000 open legs | at most 1,390; 60 | met |

Every valid bundle that was not exposed committed. A machine that is starved of CPU
[misses these limits](fault-workloads.md).

## Method

```sh
go build -o bin/ ./cmd/harborline-bench
bin/harborline-bench run workloads/peak.toml --json --read-back 3s
```

The machine is a virtual one with 32 AMD EPYC vCPUs and nothing else on it. Its host has other tenants, and its speed
varies by up to 1.7 times between hours. Settings are the defaults, and workloads ran unchanged unless said otherwise.
The first load on a new machine is slower, since its memory has never been touched, so each series began with 10 s of
`four-times-peak` that does not count. No run of a series was repeated or left out.
[The benchmark](../docs/internals/benchmark.md) says how time is counted.

The workloads with faults ran at commit 1fd4399, and all others at a95e55d. The two differ in how a flooding sender is
limited, and in two rules for wrong clocks and far sequencers.
