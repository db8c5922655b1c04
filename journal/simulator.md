# One simulator for all four roles

**Problem.** The faults that similar systems shipped sit in restart, resend, catch-up and rollback, where two roles
each assume something of the other. Each role's own tests script its neighbours, and a run on real processes tries one
schedule a minute and cannot be replayed.

## Choices

These come from reasoning; the alternatives were not built.

- **Production cores, real signatures, real encodings.** A liar is a production core whose messages are changed on
  their way, so it lies at moments that an honest node would reach. Signatures are half of the CPU time (49% of a
  profile of 96 seeds). Faking them at best doubles the pace, which is not worth a hook in `sig`. For the long sweep we put a hash
  in their place with an overlay of the Go tool; a garbled signature still fails that.
- **Small networks and short deadlines.** Most seeds have 4 sequencers and K of 12 to 60 slots. A storm of a few
  seconds then reaches timeouts, missed reports and the lag flag: 3,000 seeds had 1,047 missed reports.
- **A few kinds of fault for each seed.** With all kinds at once, the harshest stalls the run and hides the others.
- **The benchmark's checker.** What clients were told is written down as the same record, so each promise has one
  checker, and a planted bug tests it in both worlds.
- **Bugs become scripts, not seeds.** Any change to a core changes every run, so a list of seeds soon tests nothing.

## Sweeps

| commit | seeds | failed |
|---|---|---|
| 89663c7 | 3,000 from 2,000 | 1: a bug |
| 88ced6b | 1,756 from 10,000 | 0 |
| ef26ef9 | 3,000 from 20,000 | 0 |
| b0a7e03 | 1,014 from 30,000 | 4: one bug |
| 90ea291 | 1,214 from 30,700 | 1: a bug |
| 07c97a6, with the hash | 3,749 from 100,000 | 0 |
| 103aa4b, with the hash | over 6,000 from 200,000 | 1 never ended: a bug of the simulator |

No seed broke a promise of safety. Each reported failure was of `progress_returns`.

## Bugs

| found by | what went wrong | test |
|---|---|---|
| seed 3,488 | With R of 9 slots of 10 ms, the pause between resends of a report grew past R. Relays missed each leader, so every report expired, and only an admitted one shortens the pause. No bundle committed again. It is now at most R/4 | `TestReportsAreResentWithinAShortReportAge` |
| seed 31,234 | With links of 40 ms, R of 8 slots and pushes lost, a report's way through a relay took just over R. An executor whose reports usually take over R/4 now sends them to every sequencer | `TestReportsSkipTheRelayWhenTheirAgeLeavesNoTimeForIt` |
| seeds 30,129, 30,635, 30,767, 31,009 | Slots came four times slower while no report was owed, so a split bundle's leg held its keys for four times K intervals. We first took it for a false alarm and lengthened the calm (90ea291). That was wrong, and is undone: executors that wait now hurry the slots | the calm's 20 s |
| seed 12,275, with member changes in every storm | A resend of an expired bundle was shed for ever because one of its chains lagged, though another could prove it absent | `TestALiveChainAnswersForAnExpiredBundleWhileAnotherIsShed` |
| seed 206,387 | The simulator crashed sequencers for the votes that they resend while starting, again and again at one instant, until 21 GB were gone. It now spares those | |

The first two need an R far below the default.

## Planted bugs

| bug | simulator, first seed | real processes |
|---|---|---|
| sign before fsync | 2: `durable_before_sent` | cannot show: a killed process keeps its writes |
| sign before the write | 7: `durable_before_sent` | `saved_data`, after all storage nodes are killed |
| answer `saved` early | 3: `saved_when_final` | `saved_data` |
| accept a late yes | 6: `no_hang` | `no_hang` |
| skip the recoding check | 12: `same_word` | `same_roots`, with gateways built to miscode |
| apply a copy twice | 7: `true_answers` | `serial_replay` |
| show a held write as final | 10: `final_reads` | `final_reads` |

## Faults that others shipped

| report | our test |
|---|---|
| ava-labs/Simplex 280 | `TestLateNotarizationNeverDrawsFinalizeAfterNullify` |
| commonwarexyz/monorepo 4275 | `TestFiveResumeAfterLoggingNullify` |
| commonwarexyz/monorepo 4332 | `TestSplitBetweenNotarizationAndNullificationHeals` |
| commonwarexyz/monorepo 3727 | `TestRollingBackOneLogAlone` |
| hyperledger-labs/SmartBFT 570 | `TestCatchUpThroughLeaderChangesThenServeAndRepair` |
| EspressoSystems/HotShot 3681 | `TestWorkResumesAfterALongTimeBelowQuorumAndARestartOfAll` |
| EspressoSystems/espresso-network 4498, celestiaorg/rsmt2d 426 | `TestEveryChoiceOfShardsCallsAMiscodedSectionInvalid`, `TestAnInvalidSectionStaysInvalidWhenEveryDiskIsReplaced`, `TestMiscodedSectionIsEmptyEvenIfPushed` |
| MystenLabs/walrus 3668 | `TestStuckBatchesBlockNeitherOtherRepairsNorARestart` |
| ethereum-optimism/optimism 22325 | `TestCutOffChainIsShedAloneAndComesBack` |
| ethereum-optimism/optimism 22209 | `TestRandomFaultsChangeNoRoot`, `TestSnapshotIsCheckedAgainstSignedRoots`, and `same_word` in every seed |
| astriaorg/astria 2190 | `TestABatchNeverFillsUpInTheMiddleOfABundle` |
| astriaorg/astria 557 | `same_roots` in `every-layer-small.toml`, whose replicas are separate processes and restart |
| tigerbeetle 2120 | `TestBundleWithDeadChainAbortsOnTime` |
| Chainspace, arXiv 1901.11218 | `TestOldVerdictsChangeNothingForAResentBundle` |
| dYdX, October 2025 | `TestBadEntriesAndPanicsHarmNoOthers`, `TestNothingExpiredRunsAfterAnOutage` |
