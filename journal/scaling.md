# Release 0.1.0 on separate machines

[The figures and fleets](#the-figures) are below. [ten-times-peak.md](ten-times-peak.md) has later runs, and [regions.md](regions.md) more on distance.
The most that we could get was 61 machines with 362 cores, or 269 of 300 machines with one core each. Requests for 632 and 672 further cores were refused.

| where | what broke, and how we knew | what changed |
|---|---|---|
| any run in parts | a part could not replay the chains or audit them, and had only its own p99 | parts meet, and the first checks all records as one |
| four regions | the audit before the load took about a minute, one page after another | a used network is told by its roots |
| four regions | for the first 3 s bundles took up to 2.7 s, and gateways refused 5,350 submissions. The stages showed storing and the client | far links ask for a 2 MB receive buffer at once, and a client's patience follows the distance to the gateways. Changed together: only the first second was slow, 1.1 and 1.8 s in two runs, with no refusal. [regions.md](regions.md) has what cured that |
| over 4 gateways, by arithmetic | the first of 400 chains has 15% of the traffic, and had one usual gateway | a busy chain has several, by signer, in both clients. The busiest of 14 gateways sent 5% more than the median |
| 125 MB a second and more, by arithmetic | every storage node takes a quarter of all bytes | [storage-groups.md](storage-groups.md) |
| 400 chains, sequencers on 2 cores | at only 12,500 a second their machines were 77% busy, two thirds of it outside the process. The p99 was 1,263 ms | larger machines |
| 125,000 a second | each replica of the exchange sent 58 MB a second | [outcome-excerpts.md](outcome-excerpts.md) |
| 20 million users | every generator derived all keys and made all genesis data before it started: 260 core-seconds | keys are derived on first use, and a network is recognized by its quietest chain (`58fdd0f`) |
| 400 chains | a leader checks some 400 signatures for a slot, and did so on one core | up to six batches at once (`8fc4b29`); see below |
| 400 chains, the first seconds | 6,000 reports were sent again to all sequencers, since admission took longer than the 40 ms that a new executor waits | it waits 128 ms until it has measured (`d56bbf9`). The effect on the first second is not measured |
| saturated disks | storing took longer than executors keep a push. They read 55% of all sections from those disks, and with two groups 1,678 bundles aborted | a slow batch is pushed again (`38588cb`). Tested in simulation only |

## Where the time goes at 400 chains

An earlier fleet of 288 cores, with sequencers on 4 cores, gave a p99 of 884 ms at 200 chains, and we could not say why.
Probes in a build of their own gave these medians on the large fleet, at 125,000 small submissions a second:

| ms | 200 chains | 400 chains |
|---|---|---|
| a leader builds its block | 1.0 | 1.1 |
| proposal received, to own vote cast | 0.8 | 1.0 |
| proposal received, to final | 7.1 | 9.9 |
| a sequencer makes a slot's slices, and writes them | 0.6 and 1.0 | 1.1 and 1.8 |
| a chain runs its slot: the median chain, and the exchange | 0.1 and 4.2 | 0.1 and 4.9 |
| report sent, to its slice received | 30 | 47 |
| executor machines busy | 40% | 58% |

A bundle waits for a report once or twice. Consensus and the slices are a third of that wait. The rest is the wait for
the next block and three hops between machines, each of which sends all its traffic through one thread of a tunnel. That
thread was half busy on average on sequencers, gateways, executors and generators alike, and a slot's messages come at once.

**Wrong guess: the sequencers' fan-out.** We expected executors times slots to be the limit. At 400 chains a sequencer
spends 3 ms a slot on slices and 3% of its CPU on adding shares to its pool. Relays would save part of that and add a hop to each
of a bundle's three rounds, so we did not build them. Handing the writes to other goroutines (a6ee550) had moved the p99
from 630 ms to 624, and was taken out again. Nor did a gateway's work for each chain and slot show in its profile.

**Tried at 400 chains and 125,000 a second,** one run each, one after another on the same machines:

| variant | bundle median | p99 | median p99 of a second | report to slice, p99 |
|---|---|---|---|---|
| CUBIC on all links | 136 | 283 | 210 | 76 |
| the system's BBR | 147 | 354 | 244 | 98 |
| CUBIC, and 2 cached pages of slots instead of 16 | 139 | 484 | 209 | 75 |
| CUBIC, and signatures checked on one core | 151 | 364 | 248 | 107 |

The first second took 430 to 680 ms in all four and decides the p99, so the last two columns say more.

**Tried at 250,000 a second.** With the exchange on machines of its own and slots of 28 ms, the median bundle took 266 ms
instead of 360, and the exchange kept up. That left fewer machines for the rest. The third busiest chain had two replicas
on machines that were 87 and 91% busy, fell behind, and had 2% of all submissions refused.

## Width

Nothing failed for the count alone: no limit on files, connections or members was reached, and 1,239 nodes were ready in
11 s. What broke is the reconnection storm on small machines. It was [later cured on one machine](#many-nodes-on-three-cores), and not tried on a fleet again.

A sequencer's process got a fifth of its core in one sample; the rest went to the tunnel, the kernel, our own sampling
and the host. After all executors had restarted, slots paused for up to 14 s at 250 submissions a second, and 25 s at
2,500. In the second run the median executor had also been told "busy" by storage 278 times, and the median sequencer had
dropped 28 MB on its links. That run left 45% of its submissions refused or unanswered. The network answered every
lookup about 85 s after the load had ended, and the checks passed.

We did not isolate the cause. Handshakes alone would explain the first pause, if 2,400 of them take a millisecond each on
a fifth of a core. The second run looks like feedback: links time out on a busy machine and are made again, and followers
that fall behind move to another sequencer and have their slices sent again. Two things to try are a bound on handshakes
at once that lets sequencers go first, and links between executors and storage that are made only when needed. On the
earlier fleet, with sequencers on 4 cores, service was normal 4 s after a cut of 5 s between them and all other nodes.

### Many nodes on three cores

Release 0.1.0 had 12 of 323 nodes ready after 133 s (an earlier measurement). Most of that was the search for a port for
each link, and nodes that built a whole client because they were not ready. With those gone, and executors dialling storage
only on demand, `scripts/crowded-start` gave these times, in one run on a busy host:

| | ready after |
|---|---|
| 100 chains from cold | 15.6 s |
| 60 chains from cold | 7.1 s |
| their executors, killed and started at once | 5.2 s |

What is left has no large part. In the first 11 s, packages' initialisation took 22% of the CPU time, Go's monitor thread
15%, handshakes 11% and opening the folder 7%. So we added no bound on handshakes, and no priority for sequencers.

Under 200 submissions a second, one storm remained. Returning executors asked storage for each missed section by itself,
found the answers late, dropped them, and asked all twelve nodes again, until their queues were full. Now wants gather
into one request while every node owes two answers, and a late answer still counts. With 60 chains, one run each:

| | before | after |
|---|---|---|
| setbacks for each section fetched | 43 | 10 |
| reads that storage refused as busy | 12,874 | 0 |
| submissions refused, of 4,800 | 1,154 | 65 |
| the longest wait for an outcome | 17.8 s | 15.2 s |

Doubling the wait for an answer after each silence was not built, since it would slow the recovery from a partition by seconds.

## Every run at 200 and 400 chains

| chains | users | a second | size | bundle median | p99 | remark |
|---|---|---|---|---|---|---|
| 200 | 2 million | 125,000 | 356 B | 171 | 691 | before this page's changes; the first run on these machines; unchecked |
| 200 | 2 million | 125,000 | 356 B | 135 | 270 | a sequencer's machine lost a fifth of its time to its host; unchecked |
| 400 | 2 million | 125,000 | 356 B | 227 | 1,019 | the same, and a generator shared its machine with earlier runs' checks; unchecked |
| 200 | 2 million | 125,000 | 2 KB | 151 | | the same; generators left 6% unsent |
| 200 | 2 million | 125,000 | 356 B | 110 | 192 | that sequencer moved; with probes |
| 400 | 2 million | 125,000 | 356 B | 152 | 278 | with probes |
| 200 | 10 million | 125,000 | 356 B | 275 | 1,105 | a leader timed out each second. The machines had just been made to touch half of their memory; it did not recur |
| 400 | 20 million | 250,000 | 356 B | 426 | | 235,200 served; nine small machines had too many executors |
| 200 | 10 million | 125,000 | 2 KB | 127 | 396 | one gateway's links to five machines fell behind |
| 400 | 20 million | 250,000 | 2 KB | 1,150 | | 207,500 served |
| 400 | 20 million | 250,000 | 356 B | 360 | | 245,100 served |
| 200 | 10 million | 125,000 | 356 B | 106 | 208 | |
| 400 | 20 million | 250,000 | 356 B | 266 | | 244,700 served; slots of 28 ms |

The four variants above came before the last. "Unchecked" runs had their network replaced by the next one's before the
audit was over, so their checks failed on the wrong network's answers, and two more such runs gave no result. Every other
run passed all checks. All of them came before `53faa41`, `38588cb` and `d56bbf9`, and before nodes avoided BBR
in one data centre.

## The figures

Networks came from `harborline-bench prepare`, `harborline init` and `harborline start --host`, with default settings.
The load was [`harborline-bench run --genesis --part --meet`](../docs/internals/benchmark.md#a-running-network). Each row is one run, and
no run broke a promise check. Saved data was read back for 5 s, which covers at least 3% of it.

The machines were virtual, on shared hosts, with 4 GiB a core, round trips of about 2 ms and, but for four regions, packets of up to 60 KB.
Their traffic went through a tunnel that took about as much CPU as the nodes did, and their processors may differ by a
factor of two. Cores below are those of the node processes alone.

| fleet | sequencers | storage | gateways | executors | generators | in all |
|---|---|---|---|---|---|---|
| small | 7 x 2 cores | 12 x 2 | 4 x 4 | 11 x 4 | 4 x 4 | 38 machines, 114 cores |
| large | 7 x 8 | 12 to 21 x 2 | 10 x 8 | 17 x 8 | 5 or 6 x 8 | 61 machines, 362 cores |

A chain's replicas were on different machines. Times are in milliseconds, from send to final.

### One data centre

`peak.toml` on the small fleet, in which one storage machine had 4 cores. Every valid submission committed in both runs.

| run | bundle median | p99 | `worst_window_ms` | longest slot gap |
|---|---|---|---|---|
| 60 s without faults | 76 | 117 | 135 | 46 |
| 120 s with 27 faults | 77 | 175 | 477 | 144 |

Each fault hit one machine for 2 or 3 s. Every role met every kind, in random order and on a random machine: a power cut,
a return with an empty disk, a partition in both directions and in one, 5% of packets lost, a clock 2 s off, and (but for
gateways) a disk held to 100 operations a second.

### More chains and more load

`ten-times-peak.toml` and fractions of it, for 15 s from an idle network, with 50,000 users and 625 submissions a second
for each chain. Small submissions have `size_median = 280` and `size_p99 = 700`. The runs with 200 and 400 chains had the
large fleet; those with 40 had 4 of its gateways and 6 of its executor machines, and those with 100 had 6 and 10.

![Cores and bundle latency against load](scaling.svg)

| chains | offered a second | mean size | served | bundle median | p99 | cores: sequencers | storage | gateways | executors |
|---|---|---|---|---|---|---|---|---|---|
| 40 | 25,000 | 356 B | all | 63 | 93 | 2.7 | 1.4 | 5.3 | 7.8 |
| 40 | 25,000 | 2 KB | all | 65 | 96 | 2.7 | 1.8 | 6.3 | 8.3 |
| 100 | 62,500 | 356 B | all | 72 | 112 | 4.3 | 2.1 | 10.8 | 20.0 |
| 100 | 62,500 | 2 KB | all | 78 | 130 | 4.3 | 3.2 | 11.7 | 21.5 |
| 200 | 125,000 | 356 B | all | 106 | 208 | 7.1 | 5.2 | 19.7 | 38.0 |
| 200 | 125,000 | 2 KB | all | 127 | 396 | 6.9 | 7.9 | 22.9 | 43.1 |
| 400, 2 million users | 125,000 | 356 B | all | 152 | 278 | 9.7 | 5.7 | 23.0 | 50.5 |
| 400 | 250,000 | 356 B | 245,100 | 360 | | 10.3 | 4.1 | 29.1 | 70.4 |
| 400 | 250,000 | 2 KB | 207,500 | 1,150 | | 9.9 | 15.6 | 33.7 | 72.4 |

There were two storage groups from 200 chains on, except in the run at 250,000 a second and 356 B. Where more than 1% of
bundles went unserved there is no p99. Runs vary: [the journal](#every-run-at-200-and-400-chains)
lists them all. The first second is mostly the slowest, and sets the p99 of so short a run. The machines' TCP used BBR in
these runs, which nodes now avoid. With 40 chains, one sequencer's cores are taken as the mean of the other six.

- **An executor follows its own chain.** One with 1,000 calls a second took 0.08 to 0.09 cores and sent 134 to 144 KB a
  second, in networks of 40, 100, 200 and 400 chains and at both sizes. The exchange's replicas sent 1 MB a second at
  25,000 submissions, and 2, 4 and 6 to 12 in the larger networks.
- **Sequencers do not follow bytes.** Their CPU and traffic are the same at both sizes. They follow the number of chains
  with work in a slot, and at 400 chains their machines were a third busy.

#### What limits ten times the peak

| limit | measured |
|---|---|
| executor machines | 68% busy at the median at 356 B, and 82% at 2 KB. Chains whose replicas shared the busiest machines fell behind, and gateways refused their traffic |
| the busiest chain | its 43,000 calls a second took 60% of the one core that runs calls. It fell behind on shared machines, and kept up on machines of its own |
| gateways' links, at 2 KB | each of the 10 sent 300 MB a second, and storing a batch took 117 ms instead of 16 |
| generators | 73 to 80% busy. They left 1.5% of the small submissions and 4% of the large ones unsent |

### On machines of one core

400 chains, two storage groups and 8 gateways make 1,239 nodes. They ran on 269 machines of one core each: one for each
sequencer, storage node and gateway, and 230 for the executors. In each run those 39 nodes were killed at once and started
2 s later, and then all 1,200 executors. Times are in seconds from the start of the processes.

| | 250 submissions a second | 2,500 a second |
|---|---|---|
| first start: every node ready | 11 | 11 |
| median bundle before the restarts, in each interval of 2 to 3 s | 0.09 to 0.5 | 2.5 to 6.4 |
| sequencers, storage and gateways restarted: ready, median and last | 7 and 15 | 8 and 22 |
| executors restarted: ready, median and last | 15 and 19 | 39 and over 60 |
| no outcome after the executors' restart | about 18 | over 58, past the end of the load |
| sequencers' and gateways' machines busy, over the run | 80% | 95% |

**One core is too little for a sequencer or a gateway of so many nodes.** Each holds about 2,500 connections and makes them
all again after such a restart, and nothing puts the log before that work. Restart executors a few at a time.

From these runs we extrapolated that `ten-times-peak.toml` would need about 750 cores.
