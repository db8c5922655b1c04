# One simulator for all four roles

**Problem.** The faults that similar systems shipped sit in restart, resend, catch-up and rollback, where two roles
each assume something of the other. Each role's own tests script its neighbours, and a run on real processes tries one
schedule a minute and cannot be replayed.

## Choices

These come from reasoning; the alternatives were not built.

- **Production cores, real signatures, real encodings.** A liar is a production core whose messages are changed on
  their way, so it lies at moments that an honest node would reach. Signatures are half of the CPU time (49% of a
  profile of 96 seeds). Faking them is not worth a hook in `sig`, so `build-fast` puts hashes in place of Ed25519 and
  X25519 with an overlay of the Go tool. A seed then costs 0.24 to 0.34 core-seconds, against about 1.3 without (an
  earlier figure, on the same busy host). What is left is spread thin: allocation 20%, the fake disk's copies 18%.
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
| 9993b02 | 10,000 from 1,000,000 | 6: A, B, D three times, E |

The long sweep ran 131,159 seeds with `build-fast`, so with no real signature, and 14.8 million slots. The letters are
those of the bugs below.

| commit | seeds | failed |
|---|---|---|
| 8643833 | 30,000 from 2,000,000 | 11: A twice, E, and 8 of B or D |
| 348ace1, with A and B fixed | 10,000 from 2,030,000 | 2: E |
| b4556cd, with E | 30,000 from 2,040,000 | 10: C, F, and 8 of D |
| a113a35 | 10,000 from 2,070,000 | 1: D |
| 01169c3, with C | 10,000 from 2,080,000 | 1: G |
| e8521c1 | 18,950 from 2,090,000 | 1: D |
| 7a5f252, with G | 22,209 of the 22,550 from 2,110,000; the rest were cut off | 0 |

No seed broke a promise of safety. Each reported failure was of `progress_returns`. We read the votes of 8 of the long
sweep's 18 seeds under B or D, and sorted the others by their set-up and their message.

A last sweep ran on 44 virtual machines with real signatures. Each machine ran its own range for 5 to 10 minutes.

| commit | seeds | failed |
|---|---|---|
| 27e2b18 | 112,291, from the starts of ranges of 20,000 between 5,040,000 and 6,060,000 | 9, all of `progress_returns` |

Seven were D: 5,040,167, 5,100,194, 5,320,711, 5,502,607, 5,523,364, 5,820,331 and 5,920,838. So was seed 7,000,312 at
5aa4aee. Seed 5,523,081 was F, and 5,240,048 was H.

With D, F and H fixed, on five virtual machines that each ran their own ranges of new seeds:

| commit | signatures | seeds | slots | failed |
|---|---|---|---|---|
| 0ff1ae3 | real | 21,000, from 52,900,000 and four other starts | 2.4 million | 0 |
| 0ff1ae3 | hashes | 129,949, from 52,910,000 and four others | 15.2 million | 0 |
| a95e55d | real | 14,428, from 72,900,000 and four others | 1.7 million | 0 |

D is rarer but not gone: seeds that are [forced into its set-up](slow-liars.md#measured) still find it.

## Bugs

| found by | what went wrong | test |
|---|---|---|
| seed 3,488 | With R of 9 slots of 10 ms, the pause between resends of a report grew past R. Relays missed each leader, so every report expired, and only an admitted one shortens the pause. No bundle committed again. It is now at most R/4 | `TestReportsAreResentWithinAShortReportAge` |
| seed 31,234 | With links of 40 ms, R of 8 slots and pushes lost, a report's way through a relay took just over R. An executor whose reports usually take over R/4 now sends them to every sequencer | `TestReportsSkipTheRelayWhenTheirAgeLeavesNoTimeForIt` |
| seeds 30,129, 30,635, 30,767, 31,009 | Slots came four times slower while no report was owed, so a split bundle's leg held its keys for four times K intervals. We first took it for a false alarm and lengthened the calm (90ea291). That was wrong, and is undone: executors that wait now hurry the slots | the calm's 20 s |
| seed 12,275, with member changes in every storm | A resend of an expired bundle was shed for ever because one of its chains lagged, though another could prove it absent | `TestALiveChainAnswersForAnExpiredBundleWhileAnotherIsShed` |
| seed 206,387 | The simulator crashed sequencers for the votes that they resend while starting, again and again at one instant, until 21 GB were gone. It now spares those | |
| A: seeds 1,001,297, 2,014,331, 2,027,014 | Across regions, one member had voted ten views ahead on a lost block, and a liar did not vote. Each of those views timed out and doubled the timeout, so no slot came for over 20 s. Such views now count against neither the leader nor the timeout. The script went from 23 s to 2.5 s | `TestViewsLostToVotesAheadDoNotStretchTheTimeout` |
| B: seed 1,002,078 | Liars gave their votes to one member, which then never voted itself, and the others waited for the timeout. They now ask whoever votes to finalize. Also, a lying holder got its next term too | `TestANotarizationThatOneMemberSawIsFetchedBeforeTheTimeout`, `TestAHolderThatSpoilsItsTermDoesNotGetTheNext` |
| C: seed 2,048,988 | An idle storage node hears of empty slots once a second. With a batch life of 22 slots of 10 ms it refused nearly every batch as too early. Such a batch now makes it ask | `TestABatchFromBeyondTheWindowMakesAnIdleNodeLookForNewSlots` |
| D: about 1 seed in 10,000 | Across regions, liars or fast clocks held the log to a slot for each round trip, so a deadline of 200 slots took over 20 s. See [slow-liars.md](slow-liars.md) | `TestLiarsAcrossRegionsSlowTheLogOnlyAtFirst`, `TestFastClocksDoNotSlowTheLog` |
| E: seeds 5,487 (at 51c3a2a), 1,005,384 and 3 more | The check was wrong. A lying chain stayed flagged, so a submission that had no place was shed on each try, and no proof can exist before it expires. Its 20 s now run from the last moment at which it was shed for that chain, unknown to an honest one, and not expired | |
| F: seeds 2,042,908 and 5,523,081 | All sequencers changed, and the only honest gateway restarted with a registry from before. It, and all who could ask only it, never found the log again. See [members.md](members.md#finding-sequencers-that-a-node-does-not-know) | `TestNodesThatKnowNoSequencerFindTheLog` |
| G: seed 2,083,933 | The simulator kept a new sequencer down until an honest one knew the newest hand-over, which needed that sequencer's vote | |
| H: seed 5,240,048 | The simulator was wrong. A delay of 31.6 s on all links of the sequencers ended 3 s before the calm. Links keep order, so they stayed cut for 28 s of it. Held messages now arrive when the storm ends. We had suspected a crash in a sync, the last fault of the node that was named | `TestNoDelayOutlastsTheStorm` |

The first two need an R far below the default.

With F and H fixed and nothing else changed, seeds 5,523,081 and 5,240,048 pass at 27e2b18.

A first try at D only lengthened a liar's penalty. On 294 seeds across regions with a lying sequencer:

| | mean calm | calms over 10 s | failed |
|---|---|---|---|
| before | 5.5 s | 38 | 1 |
| with A, and the fetch of B | 5.4 s | 36 | 1 |
| and the longer penalty | 5.0 s | 28 | 0 |
| and a post-dated block counted as late | 5.2 s | 30 | 0 |

## Planted bugs

At b4556cd, with real signatures, all were caught in 7 minutes. At 1c557c8 all were again, by the same checks.

| bug | simulator, first seed to report it | real processes |
|---|---|---|
| sign before fsync | 8: `durable_before_sent` | cannot show: a killed process keeps its writes |
| sign before the write | 20: `durable_before_sent` | `saved_data`, after all storage nodes are killed |
| answer `saved` early | 14: `saved_when_final` | `saved_data` |
| accept a late yes | 23: `no_hang` | `no_hang` |
| skip the recoding check | 18: `same_word` | `same_roots`, with gateways built to miscode |
| let one peer check for all | 28: `same_word` | cannot show: no real executor lies |
| apply a copy twice | 15: `true_answers` | `serial_replay` |
| show a held write as final | 13: `final_reads` | `final_reads` |

## False answers

A review of 0.1.0 found false answers that 165,000 seeds had missed. No chain lied to gateways, no gateway lied to
clients, at most one executor of a chain was replaced, and the simulated client had checks of its own. Now the client
runs `internal/protocol/proof` with a registry that only gateways teach it, and all that it believes is held to the honest chains.

- **The gateway that lies to clients has no seat.** It makes up claims and hands them to the client, which is far
  cheaper than bending a core. Of 253,000 such claims 2,700 were believed, and all of those were true aborts.
- **A hidden replacement fools a new client for a minute, by design.** So that lie is told to a client whose clock is
  just past the limit.
- **Work under the legacy rules needs the fast build.** Today's sequencers switch in their first block, and a hook in
  the ledger was not worth it. The overlay puts the switch off by up to 2.5 s. A first try counted slots, and made
  voters refuse the last old block.
- **Time going back shows in a call's result.** A refusal would only have kept the leg out of its group.

The first 600 seeds found five faults, all in code that was written to fix the review's:

| what went wrong | test |
|---|---|
| A lying chain's abort, with the honest chains' absences, made a gateway say "saved" of any place | the planted `saved-on-one-chains-word` |
| A reading had the time 0 while its chain waited for its first section, so the client blamed an honest gateway | the planted `reading-without-time` |
| A proof from the log held or not by how far its reader's page reached | `TestAProofHoldsOrFailsHoweverFarItsPageReaches` |
| The log's proof counted a yes after the same chain's no, so an abort had no proof | `TestOnlyAChainsFirstVerdictForAPlaceCounts` |
| A shed resend was taken for saved at a place with only some of its legs, and had no answer before its expiry | sweeps only: about 1 seed in 100 |

Then 3 of 3,253 seeds from 8,100,001 broke `refused_no_effect`, and the check was out of date: the log may prove the
expiry of a bundle that a silent chain aborts later. It now allows that abort, and each signed absence is held to its
own chain. After that none failed of 4,391 seeds from 8,200,001 with hashes, or of 961 from 8,300,001 with signatures.

Ten new planted bugs were each caught within 47 seeds: the time going back, free verdicts, the keys of the named slot,
a header of any age, an unproven registry, a slot from the future, one chain speaking for another, the abort of one
copy taken for the id's, and the two above.

## Running ahead

An executor that runs proposed blocks may sign several reports for one slot, so "all honest replicas say the same" no
longer covers it. Two replicas that were shown the same dropped block would also agree with each other.

- **The twin has no seat.** A production executor with running ahead turned off would share its seat's subscription,
  lag, crash and adopt its peers' snapshots. The twin instead rebuilds the log from the proposals that pass, and
  sections from their shards. It runs a slot when the first node is told that it is final, so anything that an executor
  says of a later slot is a violation at once. It shares `ledger`, `ingest` and `resolve` with the executors, and works
  out each basis by itself. It takes 3% of a sweep's CPU time.
- **All sequencers may forge proposals at once, and all replicas get the same forgery.** One lying source seldom has a
  quorum of a chain's executors, and without a quorum a wrong report never tests the log.
- **Checkpoints are loaded as they appear.** An executor throws away one that does not give its root, and replays. So a
  checkpoint of a dropped slot would otherwise cost only time, and go unseen.
- **A call that never returns ends its goroutine.** We first let the lying gateway replay such a made-up call. It then
  ended a sweep's worker, and the sweep reported 298 of 300 seeds and no failure. Each seed now has its own goroutine.

Our first rule for runs with nothing but dropped blocks was that no bundle times out. Ten of the first 240 or so broke
it, before any executor ran ahead. In the three that we read, bundles had queued for the same few keys for over K - R
slots, after which a deciding leg may no longer start. So that rule holds only for traffic on counters. In all such
runs no report may miss the log, which is the way in which a drop could abort a bundle.

| planted bug | first seed to report it |
|---|---|
| any basis is admitted | 13: `same_as_twin` |
| only voters ignore the basis, and a leader lies | 132: `same_as_twin` |
| the basis leaves out amendments | 3: `log_rules` |
| a report on a proposal names no basis | 4: `only_final` |
| a true slot may follow a dropped one | 20: `same_word` |
| a proposed slice need not be in its header | 254: `same_as_twin`; that lie is now told more often |
| no undo | 18: `same_as_twin` |
| pool and executors keep one share for each slot | 20: `drops_abort_nothing` |
| a proposal is taken for final | 6: `only_final` |
| proposed writes reach the final state | 4: `same_as_twin` |
| outcomes, a lookup or a checkpoint come from a proposal | 4, 52 and 6: `only_final` |
| the restart witness comes from a proposal | 51: `no_needless_stop` |
| a forged verdict stops the executor | 4: `no_needless_stop` |
| a proposal moves the clock | 20: `only_a_hint` |
| an undo copies all ids | the simulator has no clock for work; `TestAForkCopiesNoIDs` fails |

Two were missed in 500 seeds at first. A moved clock is mended by the next probe and aborts nothing, so it needed a
check of its own. And a pool that keeps one share for each slot aborted nothing by itself: resends go to all sequencers,
and most of those never had the stale share. The planted bug now has the executors keep one share as well.

Seed 3,042,591 at 526b076 never ended, and took 88 GB. It was the simulator's old fault again: a node now resends its
votes at the end of its first turn, and was crashed for them without end. A node's 2,001st start now fails the run.

With running ahead, the fast build ran 3,355 seeds from 3,050,000 and none failed. They had 5,538 blocks that were shown
and dropped, 8,088 reports on a dropped or forged basis, and 15,583 undos. At 74a2a0c one of 205 from 3,060,000 failed,
and is [fixed](review.md#running-ahead-disks-links-and-proofs): seed 3,060,190 broke `only_a_hint`. An idle executor heard nothing from its source for 3 s, and its probe
brought two old slices. Those counted as the answer, so it was not sent the newest slot, and 5 s after the second it
was no longer ready. Its trace shows no proposal in that time.

A seed of the fast build costs 0.4 core-seconds on a busy host. Its profile is flat, with allocation at 21%, the checks
of messages at 10% and their delivery at 10%, so we left it.

## 100,000 seeds with running ahead

All ran with hashes. Sweeps on virtual machines ran for a fixed time, each machine from its own multiple of 10,000.

| commit | seeds | failed |
|---|---|---|
| Record what limits a single chain (not measured here) | 7,500, from 41,030,000, 41,040,000 and 41,050,000 | 0; three other sweeps did not end, and one of them reported I |
| Lie to the Go client too, and read old history from archives | 7,500, from 41,000,000, 41,010,000 and 41,020,000 | 4: I, J, K, and one given up for L |
| Stop a simulated core that spins | 1,086 from 43,000,000 | 1 given up for L |
| Roll the simulator's logs over in short segments | 4,989 from 44,000,000 | 2 given up for L; both pass when left to end |
| Give a seed five minutes, since a doubted clock jump can take one | 7,182 from 45,000,000 | 0 |
| Describe the simulator's limits on time and spinning, changed to R of 8 to 11 and half the patience | 7,131 from 46,000,000 | 1, not read: 46,005,005 had no answer after 10 s |
| Send large answers on the bulk link | 69,061 on 32 machines, from 50,000,000. Four more were cut off before they gave a count | 3: M, N and O |
| Correct two of the simulator's checks | 95,791 on 35 machines from 51,000,000, and 26 ranges of 200 from 52,000,000: **100,991**, with 16.0 million slots | **0** |
| the same | 4,300 from 51,250,000 and 200 from 52,003,200 | three given up for L, and then run alone |

The last row repeats the two ranges that had not ended when the machines were given back. Of its slow seeds, 51,250,446
and 52,003,319 pass in 75 and 141 s. So does 51,251,825, in about three minutes.

| | seed | what went wrong | test |
|---|---|---|---|
| I | 41,012,130 | The check's premise was false. Traffic on counters did queue, for purses that had run dry, and a leg waited 130 slots, past its deciding leg's turn. That traffic now pays from a counter that cannot run dry, has no open amounts, and may not end in a conflict either | |
| J | 41,020,659 | One primary lied, and the other called the standby only after 500 ms, with an R of 90 ms. It also called only once until a report was admitted. The call now comes within half of R, and is repeated | `TestTheStandbyIsCalledWithinAShortReportAge`, `TestAPrimaryRepeatsItsCallForTheStandby` |
| K | 41,021,740 | `only_a_hint` blamed an executor that had just adopted a snapshot. It now starts afresh then, as at a restart | |
| L | 41,021,579 and others | Slow, not stuck: see below | `TestASweepReportsASeedThatTakesTooLong` |
| M | 50,160,965 | A sender's share of a dead chain's window stayed full, so the resend of its expired bundle was refused for ever | `TestWhatGoesInNoBatchNeedsNoRoomAtADeadChain` |
| N | 50,001,836 | `true_answers` judged a refused expiry by the true time, and not by the gateway's clock | |
| O | 50,191,370 | `only_a_hint` blamed an executor whose next slot truly grew old while it replayed. It now skips the first second after a restart | |

**Slow seeds.** We first suspected a core that spins on a deadline in the past. The simulator now stops such a core, and
none has been. In each slow seed that we read, sequencers had their clocks set back by hours before the first slots, and
doubted the step forward for its full minute. Each sync of a simulated file copies all of it, which was 42% of one such
run, so segments are now short. That did not end the matter: the slowest seeds still take minutes and over 20 GB.
In 52,003,319 gateways sent 257 batches in under 3 s of the calm. Most likely they batch a submission again in every slot
while the log's time is before its start time. That is not confirmed, and not fixed.

## Faults that others shipped

| report | our test |
|---|---|
| ava-labs/Simplex 280 | `TestLateNotarizationNeverDrawsFinalizeAfterNullify` |
| commonwarexyz/monorepo 4275 | `TestFiveResumeAfterLoggingNullify` |
| commonwarexyz/monorepo 4332 | `TestSplitBetweenNotarizationAndNullificationHeals` |
| commonwarexyz/monorepo 3727 | `TestRollingBackOneLogAlone` |
| hyperledger-labs/SmartBFT 570 | `TestCatchUpThroughLeaderChangesThenServeAndRepair` |
| EspressoSystems/HotShot 3681 | `TestWorkResumesAfterALongTimeBelowQuorumAndARestartOfAll`, and with all roles `TestWorkResumesAfterStorageLackedItsQuorumAndAllRestarted` |
| EspressoSystems/espresso-network 4498, celestiaorg/rsmt2d 426 | `TestEveryChoiceOfShardsCallsAMiscodedSectionInvalid`, `TestAnInvalidSectionStaysInvalidWhenEveryDiskIsReplaced`, `TestMiscodedSectionIsEmptyEvenIfPushed` |
| MystenLabs/walrus 3668 | `TestStuckBatchesBlockNeitherOtherRepairsNorARestart` |
| ethereum-optimism/optimism 22325 | `TestCutOffChainIsShedAloneAndComesBack` |
| ethereum-optimism/optimism 22209 | `TestRandomFaultsChangeNoRoot`, `TestSnapshotIsCheckedAgainstSignedRoots`, and `same_word` in every seed |
| astriaorg/astria 2190 | `TestABatchNeverFillsUpInTheMiddleOfABundle` |
| astriaorg/astria 557 | `same_roots` in `every-layer-small.toml`, whose replicas are separate processes and restart |
| tigerbeetle 2120 | `TestBundleWithDeadChainAbortsOnTime` |
| Chainspace, arXiv 1901.11218 | `TestOldVerdictsChangeNothingForAResentBundle` |
| dYdX, October 2025 | `TestBadEntriesAndPanicsHarmNoOthers`, `TestNothingExpiredRunsAfterAnOutage` |
