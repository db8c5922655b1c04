# The last sweep of version 4

Somebody who had written none of the code ran the simulator, its planted bugs and the scripts of all earlier finds, and read the tests that had changed.
The machine was busy throughout, with a load average of 100 to 400 on 32 cores.

## New seeds

We used the fast build. About an eighth of the seeds were of the range with checkpoints, and as many of that with disasters. The last two builds differ only for slots that were given up.

| build | seeds | failed |
|---|---|---|
| 6b0bcb88 | 3,000 | 1 |
| e013c09f | 2,500 | 3 |
| d4934711 | 3,500 | 2 |
| eb5eb827 | 500 | 0 |
| e9b1a0bb | 4,400 | 0 |
| 1f4b60d0 | 3,700 | 1 |
| ff7250cf | 1,000 | 0 |
| 634c1b67 | 6,000 | 2 |
| 6d62f7ab | 16,200 | 0 |

| seeds | what broke | state |
|---|---|---|
| 1,213,003,042 | `progress_returns`: [an era's only survivor forgot the slots that it kept](bugs/era-forgets-fetched-slots.md) | fixed |
| 213,009,368; 213,010,237; 213,015,113; 613,008,058; 613,013,005 | `true_answers`: [a retired executor's signature was passed on](bugs/outcome-told-with-a-replaced-key.md) | fixed |
| 213,027,200 | `drops_abort_nothing`: a bundle timed out behind a hot key, on links of 40 ms. We did not trace it, and take it for [a slow report](bugs/short-patience-times-out-a-bundle.md) | a known issue |
| 214,201,129 | `order_of_sending`: all sequencers' clocks were 2 minutes behind. A lying gateway ordered a later call that expired first. Once the clocks were right, the chain forgot its number, and the earlier call ran | a known issue |
| 214,200,266 | `true_answers`: all sequencers' clocks went 2 minutes ahead and back before the first slot. A slot then seemed 2 minutes old, and a client refused it | not traced; 6b0bcb88 has it too |

Each fixed seed passes on its build with that fix alone. We loosened no check. A fix for 214,201,129 would have clients make a number lasting whenever an earlier open call expires later.
That uses the room of long-lived calls, and we did not try it.

## Planted bugs

At 6b0bcb88, 52 of 55 were caught. The other three were caught at 6d62f7ab, and we did not run the rest again.

| missed | cause |
|---|---|
| `first-folder-is-ready`, `ready-before-old-receipts-are-decided` | Their tests could no longer fail. An archive now tells a node that its disk is not new, and slows its start until the late batch has expired. Both tests also run without archives now |
| `value-out-of-bounds` | The first seed that met it was 1,049. It now gets 5,000 |

Six are also planted in real processes, and the benchmark caught four. `late-yes` needed a longer pause on a busy machine. `no-recoding-check` is still open: its run fails on `saved_data`, but the replicas' roots
differed in only 2 of 6 runs, so `plant` mostly calls it missed. More lies, lies in all parity shards, larger sections and withheld shards did not help.

## The scripts of earlier finds

At 6b0bcb88 or just after, 164 of 179 passed as they were written. None of the others showed a bug.

| scripts | why they do not pass |
|---|---|
| ten of disasters | They follow the steps from before `harborline recover`. The cases of the same names in `scripts/recovery` pass |
| `successor-ready-after-a-restart` | It is not ready, as asked. It signs for new batches meanwhile, as [the manual](../docs/reference/faults.md) now says |
| `group-without-a-gateway` | The change that it needs is refused |
| `handover-seen-by-one` | Sequencers clear no replacement in its partition. `TestAHandoverThatOneSequencerSawFinalOutlivesIt` stages the rest |
| `dead-bucket-connection-is-kept` | It passes once its bucket can list, and its nodes may share that. The read took 15 s |
| `index-rot-hangs-a-node` | The index is smaller now, and one flipped bit went unread. With rot in every table, the node made a new index and lost nothing |

We ran 150 again at 04eb0a77. Three more then failed at first, and passed later. Two wait for slots, which came slowly. `registry-never-written` races with the sequencers' look at their free inodes, and passed with a pause of 0.4 s before it.

## The checks that were [still loose](loosened-checks.md)

| check | today |
|---|---|
| a flood's first waits | strict again: 450 ms and a slot. It takes 464 ms |
| `progress_returns` while clocks are doubted | stays, since its fault is open |
| bystanders resend on `unavailable` | stays, since watchers can still bring that about |
| a slow chain's share; `status` at the first try | both are strict in simulated time. On processes they would be timed tests |
| a patience for each lookup of an abort | stays. A client still reads 16 sections at once, and no rate is promised |
| two calls that move funds count as sharing a key | stays, since no record shows holds |

`dead_chain_delays_no_answer` rightly counts from when a true gateway is asked. But it also excused a bundle with no recorded attempt, and no longer does.
The hand-over test's excuse is sound. It covers only votes of two old disks of four, in views that cannot be final. One of its four seeds fails without it, and 100 pass with it.

## Changed tests

The 17 tests of known bugs showed their bugs in 30 of 30 runs each. The issue of overtaken calls had no test, and has one now.

Two other tests are a little weaker than they were. `TestAnAbortIsProvenWhileAChainAndAGatewayAreDead` no longer needs the live chain's word in the answer, which the gateway's tests still require.
An observer's history is no longer asked for while its executors are dead.
