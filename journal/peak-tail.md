# What the slowest bundles at peak wait for

**Problem.** At peak the bundles' p99 was 87 to 96 ms. A prototype with fewer savings had reached 83, so something had been lost.

**Method.** A build of its own noted the time of each proposal, vote, slice, report, store and certificate in every node, with collections and long turns. A script then took each of the slowest
2% of bundles apart. Figures are `peak.toml` cut to 8 s on 32 vCPUs, one run each, unless they say "small". That is 7,000 a second on 8 chains and 8 cores. Runs in which the
host took much of the machine's time are left out; half of all runs were such. Both prototypes and the tracing are in the commit "Keep the prototypes of report-only blocks and direct receipts".

## Where the time goes

| ms after a slot is proposed | p50 | p90 | p99 |
|---|---|---|---|
| final at a sequencer | 3.7 | 5.1 | 7.5 |
| a chain's slower primary has its slice | 6.0 | 8.3 | 11.3 |
| its report is at the next leader | 8.3 | 11.0 | 13.7 |
| the exchange has sent its results | 11.6 | 15.0 | 23.6 |

| mean ms | until its batch leaves | storing | until the proposal | further slots | results | way back |
|---|---|---|---|---|---|---|
| bundles with a deciding leg | 14 | 7 | 3 | 32 | 12 | 4 |
| the slowest 1% of all | 31 | 17 | 9 | 27 | 13 | 10 |

So a bundle with a deciding leg takes 72 ms when nothing goes wrong, and 80 if it has just missed a seal. That bounds the p99 at this interval.

**Wrong guess.** We expected reports that miss their block. In two runs, 4 and 11% of the slowest bundles had one. Two thirds of the slowest 1% were sent in the run's first second, and most others had a batch that was late or missed its slot.

## What was changed

**The beat went by the size of slots.** That is what had been lost. [Quick slots](light-load.md) are small under any load, so for the first 0.2 s of a peak they stayed 4 to 10 ms apart and
overloaded the machine. The same rule held loads of 1,000 to 2,500 a second at a beat that cost as much as the peak's. The load is now a rate, and has the whole interval from about 1,000 a second.

| 40 chains | da203992 (an earlier run) | by the size of slots (earlier runs) | by the rate |
|---|---|---|---|
| 1,000 a second: cores; p99 | 5.0; 66 | 9.1; 41, before a batch counted for more | 4.75; 66 |
| 2,000 to 2,500 a second | 6.7; 68 | 6.8; 51, at 2,000 | 5.9; 68, at 2,000 |
| `light.toml`, on 8 cores, two runs each in turn | | 2.4; 20 and 39 | 2.3; 19 and 18 |

Middling loads give back what they had gained in time. A network that wants it can shorten `slot_micros`.

**The first load did the start's work.** It derived every MAC secret on the nodes' loops, waited for the lazy links' handshakes, and was cut into a batch each millisecond until the log had seen it.

| small: the slowest bundle of the first 0.1 s; of the second | |
|---|---|
| before | 155; 108 |
| the load as a rate | 137; 94 |
| and secrets and links made at the start | 87 and 85; 67 and 77 |
| and no seal beside a batch that is being stored | 81; 66 |
| later in the run | about 65 |

**One miss made more.** A leader did not wait for a gateway whose batch it had, even if that was the last slot's. So after one miss every batch that was a moment late missed too. In a simulated test with
8 batches that come after the grace, 80 missed their slot, and now 8 do. This was not timed alone on real processes.

**All sequencers write a page in the same slot,** which held each one's loop for 7 ms (p99 17) once a second. That and storage's rounds now get a second processor. Not timed alone.

## What lost

**Blocks that carry only reports.** One came between two slots if a report had a verdict for a contended chain, and woke only that chain. In the small network it took the deciding leg's two further slots from 32 ms to 17, and
the p90 from 61 to 51, for 0.3 cores of sequencers. At peak the two rounds take 11 and 9 ms at the p90, which do not fit in one interval.

| | further slots, mean ms | p50 | p90 | p99 | cores |
|---|---|---|---|---|---|
| none | 32 | 59 | 76 | 94 | 14.5 |
| at 8 ms, and at once for a report that has missed | 25 | 56 | 70 | 90 | 16.3 |
| at 10.5 of 20 ms, waking all | 25 | 59 | 79 | 109 | 15.8 |
| at 12 of 22 ms | 24 | 68 | 79 | 103 | 15.0 |
| only for a report that has missed | 32 | 57 | 74 | 98 | 13.8, in a quicker spell |

A shorter interval buys more for the same cores. With the changes above, 12 ms gave a p50 of 45 and a p99 of 70 on 14.6 cores, where 16 ms gave 55 and 82 (past the first 2 s) on 12.8. That pair's gateways and exchange collected a quarter as often as by default, and in the run of 16 ms storage did not wait for other gateways' batches. Its first second was slow, so its whole p99 was 105.
The default stays, since starved machines need the slack.

| also tried, small | result |
|---|---|
| Receipts straight to the next leader, as across regions | From the seal to the proposal, 4.1 against 4.2 ms at the median and 7.0 against 6.2 at the p97, taking turns in one run |
| Storage does not wait for other gateways' batches | Storing took 0.7 ms less, and the bundles' p95 0.6 less, taking turns in one run. At peak it took about 1.5 ms less in one run. It means up to four times the syncs, each with its padding |
| Sealing 2 ms later, now that a miss makes no further ones | The p95 was 62 against 64 to 65, in separate runs. But a gateway that is not steady gets no grace, and would miss half of its slots |
| Collections that the governor starts early, on a second processor | A gateway's collection adds 1 to 4 ms to the bundles around it, and then added none. Too little for a further mechanism |
| A second processor for a storage node that serves or repairs | Worst windows of `storage-loss.toml` were 103 and 126, against 140 and 88 |

**Not built: receipts that a gateway does not check.** They would save 0.1 cores. But a voter keeps a certificate whose MACs hold until it leads, so one lying storage node could stall a lane for a rotation of leaders.

**Not possible: a deciding leg without a further slot.** The other chains can believe its verdict only from the log, since its executors may tell each of them something else.

## Under faults

One run each on 32 vCPUs, cut to 30 s, which doubles the density of faults. No run had a violation.

| | valid bundles committed | worst 5 s, ms |
|---|---|---|
| `leader-changes` | all | 127 |
| `every-layer` on 20 cores | all | 235 |
| `storage-loss`, while the host kept cores waiting for 221 s | all | 332 |
| `every-layer`, while it kept them waiting for 489 s | 94.4% | never |

The last two say nothing of the code: calm peak was as slow in that spell. In `every-layer` the slowest bundles come while the exchange's executor replays, 1.5 to 3 s after its return, on the cores that the others use.
A frozen leader costs its bundles about 45 ms once. Slowing the replay would help only a shared machine, so it was left.

### Which fault makes the worst window

A later build noted each bundle over 100 ms with its stages, and each turn over 15 ms. A window's p99 passes 100 ms with 75 such bundles. Runs were of about 30 s on 32 calm vCPUs, and one had the faults one by one.
The worst windows were 130, 125 and 133 ms for `every-layer`, and 125 and 111 for `hot-chain-lags`. The whole `every-layer` has outages twice as long, and so twice the replay.

| event | bundles over 100 ms |
|---|---|
| **the exchange's executor replays, on ten processors, 2.2 s after its start** | 156, 220, 157 |
| the leader is killed | 71; 107 with three other nodes |
| a paused sequencer goes on | 0; 85 with a storage node and an executor |
| a gateway, a sequencer or a storage node starts again | up to 3 each; 74 for all together with an executor |
| 1.5 s after the exchange is cut off | 65 |
| the same, when only one executor of the quietest chain is | 59 |

So the worst window of `hot-chain-lags` is probably the benchmark's own work: for 1.5 s it sets filters on every socket of the network. That was not shown directly.

The replay may hurt by taking cores, or by its reads from storage, which would matter on separate machines too. "Pace a returning executor's reads while its chain does without it" holds it to 32 MB a second, or four times
the log's speed. Its first runs met a busy host, so the next commit takes it out. Later, in one calm pair with only that fault, the replay made 4 slow bundles in place of 61, and the
worst window was 92 ms in place of 103. Ten busy loops for 0.6 s made 0 and 21, so the cores are not the whole cause. But in one pair of `every-layer` it was 155 against 133: the shortened run has the leader's death and
the pauses in one window, before any replay. Three pairs of the whole workload should decide.

A few bundles waited in their client, for up to 400 ms, behind a bundle of their signer for the lagging chain. One way to that is fixed: a save of an earlier call cleared the line's refusal, and the refused bundle then did not give way during its backoff.
The wait until a gateway stops the chain remains.

## In turn with da203992

`peak.toml` for 20 s on 32 vCPUs, with every change of this entry and those to gateways and executors. The first run on a new machine is slower whatever its code, so each series leaves its first pair out.

| | da203992 | now | ratio of medians | target |
|---|---|---|---|---|
| cores | 16.1, 16.4, 16.5, 16.8 | 14.2, 14.4, 14.8, 14.3 | 0.87 | 0.72: **missed** |
| bundles' p99, ms | 101, 99, 96, 253 | 84, 83, 87, 84 | 0.84 | 0.82: **missed** |
| memory, GB | 12.1 | 14.4 | 1.19 | |
| the pair that was left out: cores; p99 | 17.4; 147 | 14.8; 88 | | |

The host kept the cores waiting for 60 s in the run with 253, and for under 5 s in the other seven. On another machine, where da203992's figures were lost to a fault of the script, the same code
had 86, 119 and 87 ms on 14.4, 15.1 and 14.4 cores, with waits of 5, 39 and 8 s. Its first run had 116 ms.

The ratio of cores was 0.86 before these changes, so together they saved none that can be told from the noise, though each showed a gain by itself. Some new work may have taken it back, which I did not look for.
Huge pages are the likely cause of the further memory.

## After the work on age and scale

The same series, after observers, leaps, warrants and small sections. In the pair that is left out, the host kept da203992's cores waiting for 134 s, and it had 453 ms against 84.

| | da203992 | now | ratio of medians | target |
|---|---|---|---|---|
| cores | 15.4, 15.8, 15.5 | 13.7, 13.8, 13.0 | 0.88 | 0.72: **missed** |
| bundles' p99, ms | 93, 94, 91 | 83, 82, 79 | 0.88 | 0.82: **missed** |

Both builds were quicker on this machine, and neither ratio has improved. On a calm host the p99 is at the bound that the interval sets, so only a shorter interval can lower it.

The next machine's host was busy. These are one run each, in this order, with no violation. They show what such a host costs.

| workload, cut to | the host kept cores waiting for | result |
|---|---|---|
| `leader-changes`, 30 s | 264 s | all commit; worst 5 s of 843 ms |
| `storage-loss`, 30 s | 108 s | all commit; 186 ms |
| `light`, 10 s | 4 s | a p99 of 29 ms |
| `crowd`, 10 s | 51 s | 60,000 served; a p99 of 124 ms for bundles and 98 for watches |
| `full-large`, 9 s | 133 s | 88% of valid bundles commit |
| `full-small`, 9 s | 51 s | 84% commit |

A third machine then ran the code before that work in turn with this, one pair for each row. All of these miss their targets.

| | before | after |
|---|---|---|
| `full-large`, the machine's first pair: transactions' p99 | 1,500 | 597 |
| `full-large` again | 278 | 310 |
| `full-small`: the same; valid bundles committed | 2,285; 94.7% | 3,648; 97.4% |
| `leader-changes`: worst 5 s | 138 | 155 |
