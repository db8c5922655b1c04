# What a crowd costs a gateway

**Problem.** Beside 60,000 watchers the peak's bundle p99 was 3.4 times as long, and the four gateways took 8.5 cores in place of 3.5.

**The roofline.** The watchers are 3% of the users, so they get about 900 outcomes a second. Each also gets its progress every 5 s, which is 12,000 writes a second. At about 15 µs
for a write and its frame, the whole crowd needs 0.2 cores (computed). So deliveries could not be the cost. A profile had a sixth of a gateway's time in four collections.

**The loop stood still for whole collections.** The governor called `runtime.GOMAXPROCS` in a turn. Go holds that call back until a running collection has ended. And a collection fills
all idle processors, which looked like a need for more, so the call came just then. Each collection also raised the number of processors for the next. This held for any
node with a large heap. The change is now made beside the loop, and a load that met a collection is not remembered.

**A wrong guess** was that assists, or the collector's share of the processors, held the loop up. That is why the governor had been given more headroom and four processors, which had not helped.

**An idle client is now less to scan.**

| for each of 15,000 clients with 2.2 watches | before | after |
|---|---|---|
| live heap | 11.7 KB | 6.6 KB |
| goroutines | 1 | none |
| timers; contexts | 3.2; 4.2 | 1; 2 |

- A parked watch has no timer, context or channel. One timer for each stream gathers the progress of its watches, where each watch's took three goroutines.
- A stream's reader is parked after 100 ms, in an epoll set that Go's poller watches. A read that has timed out shows that TLS holds no whole record.
- `coder/websocket` keeps some thirty objects for each socket, and its reader cannot be parked. `gobwas/ws` keeps none, and lets a frame's header and payload share one write. Tests still use the first, as another implementation.

A process of its own for the watchers would hide them from the collector altogether. It was not built: TLS state cannot be handed over, and a light client's payments share the connection.

**The benchmark's crowd** ran in four processes, whose collectors each took all 32 processors at once. Each now has a sixteenth of the machine.

| `crowd` for 10 s, on 32 cores, one run a row | bundle p99, ms | watch p99 | gateways' cores | seconds that the host took away |
|---|---|---|---|---|
| before all this (three runs of an earlier test) | 359 to 421 | 318 to 359 | 8.5 | |
| the governor and the benchmark's crowd alone | 669 | 501 | 8.6 | 29 |
| all changes | 101 | 86 | 6.1 | 4 |
| the same, with a profile | 116 | 89 | 6.1 | 3 |
| the same, but without the four processors for a long scan | 166 | 148 | 5.9 | 14 |
| `peak` | 89 | | 3.1 | 2 |

The second and the fifth rows met a busy host, so they settle nothing, and what each part gains by itself is not known. The rows with all changes also have other work on the main path.
Three later pairs gave 1.14, 1.21 and 1.20 times the peak's p99.

**What is left** is 0.75 cores a gateway. By the profile, collections take 0.08, following all 40 chains' spans and indexing them about 0.15, and writes to streams under 0.08. Much of the rest is probably the cost of
running on four processors. Executors could send the accounts of a span with it, which would spare each gateway decoding all outcomes.

## When a gateway is lost

Its users' arrival overloaded the others, for two reasons.

- **Heartbeats went on for a second after any traffic,** so each newcomer cost 25 more writes. That was 31% of a gateway's time in such a run. Only the Go client needed them, during unary calls. It now pings after
  30 ms of silence, and a gateway sends heartbeats only while a request is open. A lone payment saves as many writes.
- **Thousands of goroutines queued ahead of the core's turns.** New streams now wait in a budget of 2,000 a second, in which callers take turns. Slowing `Accept` would cover TLS too, but one address could then keep all others out.

| 30,000 users and 4,000 submissions a second, on 8 busy cores; one of three gateways is killed; one run each | bundle p99, ms | longest move, s |
|---|---|---|
| before | 1,916 | 3.4 |
| no heartbeats when idle | 1,214 | 1.1 |
| and the budget | 475 | 2.5 |

At full size an earlier run had 2.3% of its submissions refused, and 271 overtaken. One run after these changes, and after those to the gateway's handling of a sender's order, had none of either.
