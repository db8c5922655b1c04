# Three tests at other seeds, and a check that failed once

No test was changed. The gateway's tests take `-seed`. For the executor's we added an offset to the seed in `newWorld`.

| test | failed | what the failures mean |
|---|---|---|
| `TestWithStateOnDisk/restarts`, and the same in memory | 3 of 40, and 2 of 60 | Only "it began from its disk". By reading, an executor's first chores come at a random time within 3 s, and the test crashes it every 2 s, so it may never have saved. The roots always agreed |
| `TestSameSeedSameRunOnLossyLinks` | 7 of 240 | Only that some report was sent again. All calls had ended, and the roots agreed |
| `TestASequencerThatReturnsLeadsOnlyOnceItsLinksCanBeBack` | 3 of 100 | One bundle took 82, 85 or 88 ms, where 80 are allowed. It was sent 10 ms before the return, or 160 or 100 ms after it, and the sequencer first led after 590 ms, as it should. In 8 s without a fault the slowest took 76 to 78 ms. We take it for [a certificate that misses the grace](bugs/certificate-waits-out-the-grace.md), and did not trace it |

The checker's `dead_chain_delays_no_answer` [had failed once](second-checker.md). We ran `checker/check --faults dead-chains --rounds 16` twice, on six cores beside the simulator, and the second time with
`--shared --run-ahead --rate 600`. It held for all 365 and 1,565 bundles. The cause is still unknown.

## Two open seeds

Both are fast seeds at b09bac77, with lost batches and shared executors. They were the only failures of 179.

| seed | what broke | as far as we know |
|---|---|---|
| 2,000,003,128 | `progress_returns` | The give-up voids the only state that has the lost batches, as it had warned. [Since fixed](bugs/give-up-stops-a-chain.md) |
| 2,000,003,152 | `same_as_twin`: a report of slot 2,229, just after slot 2,230 made its chain take batches as empty | [Since fixed](bugs/shared-executor-signs-a-void-report.md) |
