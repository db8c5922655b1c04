# The checks that were loosened for 0.6.0 and since

A second review read each change to a test since 0.5.0. [The first](loosened-checks.md) has the method. This is what became of the checks that it found loose.

| check | what it hid | today |
|---|---|---|
| the case `packs-broken-beside-new-indexes` | Its own bug. Six nodes had archived their repaired shards, which no node deletes, so the loss of the others' did not show | All share one archive, which takes only three, and no node may have to fetch again. It fails with either half of the bug planted |
| two restores from archives | Closed segments, since both had come to restore from pieces | Each has a second form, whose pieces are deleted first |
| the ledger's tests of packs | Version 7 | They run under each version |
| `aborts_have_their_cause` | Any timeout from 16 slots on | It needs another open call, and 50 slots if a commit shows that the chain was reporting. One round with 36 timeouts passed |
| `TestCallsKeepTheirOrderJustAfterAnOutage` | [A bug](bugs/calls-are-refused-just-after-an-outage.md) | All 400 calls |
| `TestAChainThatIsOnlyBusyIsNotShedAfterAHiccup` | Nothing. See below | 600 ms again for even signers, and the chain may never idle |
| `TestReadsOfABusyChainNeedNoSignatureOfTheirOwn` | A race. See below | Still 1 in 8, and each exception must be that race |
| `TestABundleWithADecidingLegTakesOneVote` | Nothing | Only one heartbeat of each chain may be relayed |
| two tests of holes in archived shards | They had been deleted | Back, on a log from before packs |
| the guard of `prune` | It had no test | That was back already, and fails without the guard |
| the race detector | No test had a block large enough for threads | One has 300 reports |
| the forks in `resolve`'s tests | A fork's last slot was compared only if the test went on | Every slot is |
| a paced catch-up; the index's bound; dropped blocks; the backup's wait for segments | Nothing | 5 s, 3 for each segment, any moment, and 2 minutes |
| the zones' test of followers | Nothing | 3 s again. It no longer asks that some follower began in another zone, which was luck |

The waits of 10 minutes for a first pack on real processes stay. A thousand slots take that long on a starved machine, and the simulated tests bound packs in time.

Runs at other seeds found two more bugs: [a waiting chain blamed its source](bugs/a-waiting-chain-blames-its-source.md), and [a gateway forgot the last pause](bugs/a-pause-wears-off-the-memory-of-the-last.md).
At seed 2 one other test of the gateway fails, and it is untraced: in `TestALargeCommitteeWithOneDownHasNoMACsAndNoCertificateForAll`, one certificate of 37 goes to most sequencers, at 2 of 8 seeds.

The first form of the restores from closed segments failed once in four runs. It waited for the segments that were on the disk, but a slot gets there only once its page is full.

## The hiccup

We expected work to be lost after the hiccup. But the chain was never idle while work waited, and the longest wait came at the end of the 5 s, and not just after the hiccup.
The test's 100 bundles a slot went to 8 signers, so four sent 13 and four 12. Signers have equal shares, of 12.5, so the first four fall behind by 4% of the time. With even signers the longest wait is 532 to 560 ms beyond the hiccup.
The uneven load stays as a second case, with its 750 ms.

## The read's race

A gateway sends its reads as a train arrives. An executor signs that train's outcomes once its note is synced. If the sync is quicker than the hop, the read needs a signature of its own.
In the simulator a sync takes up to 1 ms and a hop 0.2 to 0.5. Over 24 seeds of 8 s, 7.8 to 12.3% of answers lost that race, and 10% on average. No other answer was signed alone.

| option | why not |
|---|---|
| ask ahead again, [as before trains](reads-ahead.md) | Trains come up to 1.5 ms early or late, so reads would have to leave 2 ms sooner, and wait that much longer. A train's last slot cannot be foreseen either |
| ask ahead, and send latecomers as now | A second message and a second round of the barrier for each train cost more than a tenth of a signature |
| have the outcomes wait for an expected read | It puts the slowest reading gateway on the path of every write |
| have a late read wait for the next train | 16 ms more for those reads, which breaks the test's 30 ms |

We built none of these. The race costs an executor about six signatures a second at full load (computed), and each cure costs every reader or writer time.
So the test now checks what the code decides: no read that arrives before its slot's outcomes leave is signed alone, and 49 of 50 leave with a train.
