# Shedding a lagging chain

The design on this page was replaced, last by [one queue and one kind of window](one-admission.md).

**Problem.** A chain that can carry part of its load should keep finalizing that part, with short waits. Every
gateway has to shed it alike without talking to the others, and a pause of 200 ms must refuse nothing.

**Signal.** The overview shows each chain's ordered bytes and its admitted reports, so all gateways see the same
backlog and the same rate of drain. Their quotient, the expected wait, drops as soon as traffic is refused. The age
of the oldest unreported work was the obvious signal, but it answers only after that age has passed; on paper its loop
gain times delay is about 1.7 for a chain at 60%, past the limit of stability (not measured). Age is used only to start
shedding, at 26 slots (36 with the model's slots of 10 ms): what a healthy chain shows, and a pause of 200 ms.

**What was tried,** on the fluid model in `admission_test.go` (3 slots to order, 2 to report, heartbeats only). The
table gives the range of the shed share over 2,000 slots, and the longest lag in slots.

| chain's capacity | straight ramp | exponential, limited reopening | the same, trusting a long gap's rate (kept) |
|---|---|---|---|
| 60% | 0.40, lag 32 | 0.35 to 0.46, lag 27 | 0.35 to 0.46, lag 27 |
| 20% | 0.74 to 0.86, lag 45 | 0.78 to 0.82, lag 40 | 0.77 to 0.83, lag 40 |
| 10% | 0 to 1, lag 227 | 0.45 to 0.96, lag 48 | 0.89 to 0.91, lag 49 |

The ramp's gain grows with the overload, and clients' retries raise the overload, so it had to go although it is
smoother at 60%. A wrong guess: that a report after a long silence says little about capacity, and should get half
weight. For a very slow chain that left the estimate several times too high. Trusting it costs a chain that was
merely cut off a slow start, which ends within 100 slots in the model.

**Limit.** What arrives in the 36 slots before shedding starts must still drain. A chain that drops to a fifth of its
load at once is flagged for about a second before it settles (an estimate).

**A wrong guess,** found in the simulator: reopening was paced in slots. With all traffic refused the network idles at
four slots a second, so a recovered chain still shed 89% three seconds later. It is now paced by the slots' times.

**On processes,** with `go test ./internal/testing/bench/isolation -v -length 20s` (10 s for the first two rows): a chain that
runs exactly 600 calls a second is offered 1,000. The machine was shared, with a load average of 25 to 55.

| client | commits in each second, once settled | p50 and p99 of what committed |
|---|---|---|
| no retries | 483 to 621 | 450 and 855 ms |
| up to 2,048 requests waiting to retry | 332 to 861 | 1,939 and 4,043 ms |
| the same, but 32 once shedding has lasted 3 s (kept) | 489 to 723, and 606 over the run | 412 and 1,074 ms |

The guess that a bound on waiting retries was enough was wrong. Nearly every request fitted under it, so most of what
the gateway drew had already waited seconds in the client. Another chain's p99 stayed at 32 ms.

One sender offering three times the capacity got about 500 a second. Its neighbours on the chain, with 100 a second,
lost nothing after retries, but share its queue: their p50 was 219 ms and their p99 591 ms.

Beside a flood of 20,000 small submissions a second on another chain, or of 200 a second of 255 KB, a quiet chain's p99
was 26 and 36 ms, against 34 beside a trickle (10 s each, through the same gateway).

## One sender's flood

A test of that flood failed on starved cores, because its 4 s were over before the first backlog had drained. Runs of 30 s
showed worse, which retries had hidden. A sender was held to 128 submissions until 5 s after the last trouble. The
table gives the neighbours' calls that were refused in the simulator, with no retries, after the flood's first seconds.

| limit on a sender | chain of 600 a second; slots of 16 and 48 ms | of 800 a second |
|---|---|---|
| 128, lifted at once: it comes back, or 128 alone keep the chain behind | 317 and 251 of 1,300 | 208 and 298 of 1,500 |
| 128, and then growing while the chain has time to spare | 350 of 1,475 with the quick slots | none |
| **the same, and shrinking to 32 while it has none** (`540a289`) | none | not run |

Keeping the 128 for as long as it refuses anything was rejected on paper: one hiccup would then hold a large, harmless
sender to it for good. On processes, in two runs of 30 s on 2 cores, the flood's own `chain_lagging` fell from 2,500 to 15
and 0. In one of those, 3 calls of neighbours got `sender_overload`, which we put down to a counter shared with the flood
(a chance of 0.6% a run). A sender now has two.

**Left open.** Before the first trouble no sender has a limit, since nothing tells a flood from a burst that the chain can
carry. What gets in until then must drain, and all the chain's senders are shed meanwhile. With one network on 2 cores the
neighbours' retries outlasted that. With three networks on them they lost 45 to 68% of their calls in five runs of six,
which ended 4 to 10 s in, as the backlog did.

## A chain with a fifth of its CPU time

In `hot-chain-lags.toml` the slowed exchange seemed to commit a tenth of its traffic. Nearly all of that was from the two
recoveries. While slowed it committed next to nothing, and never caught up with the 3,400 calls that came before the
shedding. The figures are from `perf` and probes in its executors, with the same traffic on a network of three chains.

| where its time went | share | change |
|---|---|---|
| the kernel, stopping and waking 25 threads every few milliseconds | 63% | the fault now stops it once in 100 ms, with the same allowance: 21 to 24% |
| reads that it could not answer yet, asked again and again | some 9,000 in 13 s | a chain that is being shed may owe few answers |
| polls for outcomes, each of which hashed a whole page | 20%, once the first was mended | polls that wait are joined: 2% |

Our guesses had been its fixed costs, and then the garbage collector, which takes 5%. Sending it fewer polls changed
nothing, and was dropped.

In a run of the full size it now catches up in about 4.5 s. It then commits about 550 of its 5,900 submissions a second,
and runs 0.2 to 0.6 s behind. That is a tenth and not a fifth: the fault still takes a quarter of the allowance, and a
slot with few calls costs nearly as much as a full one.

**The worst window** has no cause in the lagging chain that we could find. By quarter seconds, other bundles are faster
during the faults than outside them. The waits that make the worst window come with equal waits for saving, at the start
or while the exchange is healthy. A whole run on a busy machine had its worst window, 175 ms against a p99 of 133, nine
seconds after the last fault. One cause was real: the executors came back to thousands of stale reads, and took over
twice their usual CPU time for a second or two.

## Quotas that held up other chains

A batch waits while any of its chains is over its quota, and its whole lane waits behind it. Gateways kept half the burst
in reserve against that, but cannot see what the others have accepted. With two of them and a quota of 100 KB a second,
another chain's submissions took 516 ms to save in the simulator. With 10 KB they had no answer in a second. An owner could
lower its own quota to a byte, and so stall the gateways at will.

| option | why not |
|---|---|
| give each gateway its part of the burst | one submission can still overdraw it, and with many gateways the part is too small for a busy chain |
| a lane for chains near their quota | they would hold up each other |
| **the sequencers allow for a burst and a submission from each gateway** | chosen: a correct gateway is never held, and the rate in the long run is the same |

That reasoning fails for what is on its way when a quota falls, so any change of one needs the admins. On processes, with
200 times the quota offered through two gateways, the other chain's p99 was 34 to 54 ms in calm runs. A lying gateway can
still overdraw a chain, and so delay the batches that others have on their way with it.
