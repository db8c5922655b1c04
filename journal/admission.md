# Shedding a lagging chain

**Problem.** A chain that can carry part of its load should keep finalizing that part, with short waits. Every
gateway has to shed it alike without talking to the others, and a pause of 200 ms must refuse nothing.

**Signal.** The overview shows each chain's ordered bytes and its admitted reports, so all gateways see the same
backlog and the same rate of drain. Their quotient, the expected wait, drops as soon as traffic is refused. The age
of the oldest unreported work was the obvious signal, but it answers only after that age has passed; on paper its loop
gain times delay is about 1.7 for a chain at 60%, past the limit of stability (not measured). Age is used only to start
shedding, at 36 slots: a healthy chain shows up to 13, and a 200 ms pause adds 20.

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

**The gateway's own overload** is met the same way: once every save for 400 ms has been 100 ms slower than the best
seen, unsaved submissions are limited to the rate of saving times that delay. In the model, 2.5 times the capacity
leaves goodput at 100% and waits under 150 ms. This has been tried in the model only.

**A wrong guess,** found in the simulator: reopening was paced in slots. With all traffic refused the network idles at
four slots a second, so a recovered chain still shed 89% three seconds later. It is now paced by the slots' times.
