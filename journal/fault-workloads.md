# The fault workloads at peak

**Question.** Do the four workloads meet their limits at full size: no violation, 99.9% of valid bundles committed, a
worst window of 400 ms, a longest gap of 250 ms, and after a blackout a recovery within 5,000 ms?

Each row is one run of `harborline-bench run workloads/NAME.toml` at commit 1882540, on a virtual machine with 32 EPYC
cores that ran nothing else. No run had a violation.

| workload | valid bundles committed | worst window (ms) | longest gap (ms) | recovery (ms) |
|---|---|---|---|---|
| `leader-changes` | 100% | 189 | 85 | |
| `storage-loss` | 100% | 119 | 46 | |
| `every-layer`, starved | 99.885% | never | 204 | |
| `every-layer` | 100% | 204 | 84 | |
| `blackout` | 100% | 122 | 5,516 | 2,432 |
| `blackout` | 100% | 107 | 5,524 | 2,294 |

**The miss.** In the starved run the machine's cores waited 88 s in all for their host, against 1 to 9 s in the others.
Its refusals came in seconds 3 and 4, before any fault. It also had bundles of 755 ms when the frozen nodes woke, which
took 250 ms in the other run. We changed nothing between the two.

**What makes the worst window.** Not the loss of a node: a dead or frozen leader costs its bundles about 80 ms once.
It is the return. In `every-layer` the slowest bundles come in the six seconds in which the exchange's executor replays
and a storage node repairs, on the cores that the rest of the network uses too.

**On a machine with other work**, with under a tenth of its CPU idle, `every-layer` committed 93% and `storage-loss`
76%, and the rest was refused as overloaded. Given priority over that work, `storage-loss` committed all, with a worst
window of 423 ms. `blackout` recovered in 4,840 ms there. Every check held.

**Catching up.** We read `harborline_executor_slot` five times a second in `every-layer`. Peak is 62.5 slots a second.
The exchange's executor, which has the most work, loaded its checkpoint in 1.9 s. It then ran 1,702 slots from the log
and storage in 3.9 s, which is 7.0 times the peak rate. After a rewind it ran at 6.3 times, and in the starved run at
4.4 and 5.5 times.

## Three runs of each, at commit 2f17f66

The workloads ran in turn, on the same kind of machine. No run had a violation, and none was repeated. The last column
is how long the machine's cores waited for their host; the first figure in it includes a 10 s warm-up load.

| workload | valid bundles committed | worst window (ms) | longest gap (ms) | recovery (ms) | waited (s) |
|---|---|---|---|---|---|
| `leader-changes` | 98.60% | never | 829 | | 937 |
| `storage-loss` | 100% | 731 | 154 | | 336 |
| `every-layer` | 100% | 1,169 | 203 | | 328 |
| `blackout` | 100% | 520 | 5,761 | 5,484 | 230 |
| `leader-changes` | 100% | 302 | 83 | | 41 |
| `storage-loss` | 100% | 410 | 77 | | 35 |
| `every-layer` | 100% | 302 | 197 | | 23 |
| `blackout` | 100% | 150 | 5,573 | 3,409 | 7 |
| `leader-changes` | 100% | 205 | 89 | | 9 |
| `storage-loss` | 100% | 136 | 47 | | 2 |
| `every-layer` | 100% | 311 | 105 | | 8 |
| `blackout` | 100% | 590 | 5,529 | 2,338 | 2 |

So no workload met its limits three times in a row. The misses go with the host's load, and nothing was changed between
the rounds. The slowest bundles of the second `storage-loss` came in seconds 4 to 8.

`hot-chain-lags` ran three times at 510767f, and committed every valid bundle that was not exposed. Worst windows were
106, 123 and 108 ms, recovery 903, 1,323 and 1,088 ms, and open legs at most 61, 63 and 57.

## Three runs of each, at commit 1fd4399

All limits held in every run; [the figures of 0.1.0](first-release.md#under-faults) has the figures. The host was calmer:
the cores waited 6 to 33 s in each four minutes, against hundreds before. So this does not show that a starved machine
would now pass. One change does bear on faults: a frozen or killed leader no longer leaves gateways
[sealing early](beat.md) for half a minute.
