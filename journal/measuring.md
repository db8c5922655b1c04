# Measuring cost and stalls

All figures are from one machine of 32 cores that also had other work, with `peak.toml` cut to 8 s unless they say otherwise.

## Counts beside times

**Problem.** Three runs of nearly the same program gave a bundle p99 of 555, 662 and 867 ms, so a time cannot judge one
change. Their counts for each submission were 3.1 to 3.7 wakeups, 164 to 177 allocations and 2.2 to 2.5 messages. These
move too, since a starved node batches more, but far less.

| source of system calls | verdict |
|---|---|
| `/proc/PID/io` | chosen: free, and needs no privilege. It has only the read and write families |
| a tracepoint, through `perf_event_open` | not built: it needs a privilege |
| `ptrace` | not built: it would stop a thread at each call |

The benchmark asked each executor for its roots every 2 s, which made it read each slot's record from disk. Executors keep
roots for longer than most runs last, so a short run without faults now asks only afterwards.

**A wrong first profile.** Starting `perf` once the loopback device got busy caught the loading of genesis: 1.7 of the
table's 14.5 cores. Page faults showed as 1.6 cores, and are 0.3. So the benchmark starts `perf` itself, in the middle of the load.

## The length of a run

| step | before (s) | after (s), on a busier machine |
|---|---|---|
| audit | 3.8 | 1.7 |
| checks | 2.4 | 1.2 |

The audit was bound by round trips: the exchange has 202 pages, and each answer took a slot. It is now asked in up to 8
stretches at once. The largest models load meanwhile, and the audit's pages are replayed on all cores. Deriving the keys
(1.5 s) and starting the nodes (3 s) are unchanged. A cache of keys on disk would save at most the first, and was not built.

## The generator

Of its 1.67 cores at peak, signing took 0.31, hashing 0.13, and the client's streams and proofs about 0.7. Reusing the padding's
buffer took a submission from 5.4 to 3.2 KB allocated, with the same bytes in 30,000 submissions. At 70,000 small ones a
second, which are signed ahead, it took 2.0 cores, nearly all in the client. Signing ahead at peak too would take 0.6 cores
out of the load, but needs 3 GB for a minute and lengthens each submission's life, which changes the traffic. It was not done.

## Tight accounts

**Problem.** Every account had 10^13, so no call ever waited for a balance. An outside client with 8 nearly empty accounts
saw a 3 s cut leave the network slow for good (not measured here).

Tight accounts are not in the genesis, which funds all accounts alike. So it is the same with and without them, and the
audit asks for their balances apart.

| `tight_share` at 4,000 a second | valid work, after the cut |
|---|---|
| 0.2, first run | bundle p99 2,422 ms, and no recovery |
| 0.2, second run | under 250 ms |
| 0.35 (kept), one run | over 1% of bundles never commit; transaction p99 705 ms |

The first check replayed every tight failure at its outcome's place in the order, and 85 of about 11,000 did not fail there.
With transactions alone, two runs had no such case. A bundle's leg fails when it is prepared, which may be before its
outcome, and the account can be paid in between. So the replay requires that the leg fails at some point from the slot that
ordered it to its outcome. In two runs at 2,500 a second, 49 of 1,991 such legs did not fail at their outcome, and all did
within that range.

A phase's bound counts exposed submissions. Exposure lasts until recovery, so a slow recovery would otherwise excuse itself.
