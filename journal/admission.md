# Shedding a lagging chain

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

**On processes,** with `go test ./internal/bench/isolation -v -length 20s` (10 s for the first two rows): a chain that
runs exactly 600 calls a second is offered 1,000. The machine was shared, with a load average of 25 to 55.

| client | commits in each second, once settled | p50 and p99 of what committed |
|---|---|---|
| no retries | 483 to 621 | 450 and 855 ms |
| up to 2,048 requests waiting to retry | 332 to 861 | 1,939 and 4,043 ms |
| the same, but 32 once shedding has lasted 3 s (kept) | 489 to 723, and 606 over the run | 412 and 1,074 ms |

The guess that a bound on waiting retries was enough was wrong. Nearly every request fitted under it, so most of what
the gateway drew had already waited seconds in the client. Another chain's p99 stayed at 32 ms.

One sender offering three times the capacity got about 500 a second. Its neighbours on the chain, with 100 a second,
lost nothing, but share its queue: their p50 was 219 ms and their p99 591 ms.

Slowed to a fifth of its CPU time in `hot-chain-lags.toml`, the exchange commits far less than a fifth of its traffic
(17,826 of 161,765 exposed submissions, the two recoveries included). Probably its fixed costs take most of that fifth.
