# A sweep of trains, packs, zones and upgrades together

**Question.** Each design of version 6 had been swept alone. We drew new seeds from every range at once, with hashes for signatures, and ran all planted bugs.

## What the seeds found

None showed a loss or a wrong answer. Each fix was checked on the build that showed its seed, since any other change moves the schedule.

| seed, and a build that shows it | what broke | cause | now |
|---|---|---|---|
| 2,060,410,056 and 2,099,410,017 at b351aa6b | a storage node was not ready in 20 s | After a disaster it lacked 13 broken packs, and then lost one new stripe. Repairs went round them all, at seconds for each. With thousands, that would be hours | Sound packs come first |
| 70,001,305 at b351aa6b | likewise | It waited out a batch's life beside a lying gateway, and asked for a rush. That did nothing with steady slots, or while a chain owed a report, so the beat stayed tripled | Under a light load a rush gives at least the plain interval |
| 1,090,430,000 at 1a3b616b | `only_a_hint` | Finality paused for 0.6 s, and four slots then came at once with reports that were made ahead. A replica took those for the word of peers that serve, and [paced itself](tails-of-faults.md) | The report must be further on than slots that become final together |
| 2,067,300,004, 2,010,410,026, 2,060,410,018 and 2,060,410,054 at b351aa6b | an executor was not ready | Past the fault model. A chain's only executor crashed just before its batches were destroyed, so no state was left. The manual says that such a chain stands until its owner allows other results | The simulator expects that, if crashes explain it. It fails if the chain goes on |
| 2,060,410,106 at b351aa6b | `at_most_once` | The check was wrong. One chain had aborted a bundle in a batch that was later given up, and the others aborted its next copy. Each chain told the same every time, but the check wanted one place on all | Such a bundle is held to each chain's own outcome |
| 2,060,450,034 at b689835f | `packs_sound` | The check was wrong. Liars had offered a pack without one section, and the admins then gave up that very batch. A pack may leave such a batch out, so honest nodes vouched for it | A forgery that has come true in this way is none |
| 1,090,450,111 at b689835f | the admins could not recover | Past the fault model. Eight of nine sequencers were lost in the log's first second, and the ninth had been cut off since before the first slot. With no log left, `recover` rightly refuses | Left |
| 2,099,450,022 at b689835f | a saved batch was not read back in 20 s | Five of 12 storage nodes were cut off, and packs had 16 slots and needed six stripes. The other seven answered, but the gateway got through only about two requests a second. We did not find what each waits for | **Open** |
| 80,410,010 at b351aa6b | `drops_abort_nothing` | Regions 40 ms apart, and every push lost. The chain fetched its section once the slot was final, 10 slots after its proposal, and its report took 19 in all. [The first turn to withdraw](withdrawals.md) is after 16 | **Open.** The bundle aborts on all chains |
| 410,430,040 at 1a3b616b | `drops_abort_nothing` | The same links and lost pushes. A leg waited 12 slots for a key, and its report took 25 more, where the second turn leaves 20 | **Open,** likewise. So, by its symptom, is 480,450,040 at b689835f |

Those last two have two cures, and both cost more than the abort. A later turn comes too late for the calls that wait, whose patience is 20. Fetching for a proposed slot lets a lying leader [make work](running-ahead.md) for storage.

**One seed gave two runs.** 2,099,450,022 failed on one thread, and mostly passed on five. An executor with the default memory opens its pages on several goroutines, so their faults drew from the seed in any order.
Simulated executors with state on disk now have less memory than that takes.

## A log that stood for 8 to 10 s after a cut

It was seen once, on real processes at a load of 300, and its logs were not kept. Twenty simulated moving cuts gave pauses of 0.07 to 0.64 s. Reading found two waits of that length, and we cannot tell which it was.

- **Votes for a block were never sent again.** Only a node that had given its view up repeated its votes. Until then it waited two to four timeouts, and those reach 4 s after slow views. It now repeats them every 500 ms.
  A first form waited for the poll to fall silent. Each member's repeat then put off the next one's, so they came one in 500 ms.
- **A handshake that an outage cut off lasted until its deadline of 10 s,** or until TCP's doubled retry. The link made no other attempt meanwhile. TCP now ends it once the peer's machine has been silent for 2 s.

The 5 slots a second that followed were no effect of the cut. The record has 6 a second in the seconds before it.

## Tests that passed only on some seeds

| test | of 10 seeds at b351aa6b | finding |
|---|---|---|
| `TestASequencerCatchesUpOverASlowLine` | all passed, in 7.5 to 7.8 s of 8 | The MACs of votes took 15% of the line, though a laggard is sent no votes. It now gets none |
| `TestSlowLinksNeitherStretchSlotsNorBringAStorm` | all passed | |
| `TestReadsOfABusyChainNeedNoSignatureOfTheirOwn/full_load` | 8 passed; 32 and 33 of 252 answers had their own signature, where 31 may | A gateway and the executors get a slot together. A read that the gateway sends then races the slot's run, and loses if that is quick. To share a signature always, the answer would have to wait a beat. We left both the system and the test |

## Planted bugs that were not caught

| bug | why | now |
|---|---|---|
| `no-fence` | The roll call of executors and gateways stood in for the fence | It takes that out too |
| `one-chain-speaks-for-another` | 500 seeds did not draw the lie with a bundle that commits | The swindler often has the lying chain speak for all |
| `one-sequencer-tells-of-packs` | 500 seeds did not meet it | A directed test |
| `prune-takes-unpacked-shards` | Pages named every segment that the test looked at | A test that prunes before the first page |

Five more were first caught between the 149th and the 446th of their 500 seeds, and now get 5,000. All 119 were then caught, and the six with a workload also on real processes.

## A later sweep, under version 7

About 9,000 new seeds from every range but the large committees, with hashes for signatures, over four builds. None showed a loss of saved data or a wrong answer.

| seed, and a build that shows it | what broke | cause | now |
|---|---|---|---|
| 1,097,100,015 at 1afa9c88; 1,097,300,028 | slots came 150 ms apart, and the calm ran out | [A negative wish](bugs/a-negative-wish-tripled-the-beat.md) | Fixed |
| 2,067,100,047 at 1afa9c88 | `same_as_twin` | The check was wrong. An executor repeated its last report in the event that told it of a give-up. The log refuses such a report | It passes over reports of slots that are to run again |
| 2,007,100,138 at 1afa9c88 | `true_answers`: a client refused a read | The read was, by its time, of exactly a slot that had been run again. The libraries refuse to ask for that | The simulated client must refuse it |
| 2,067,400,139 at 15ff77f0 | 74 batches were not read back in 20 s | As for 2,099,450,022 above. All came in 40 s | **Open** there |
| 1,067,400,196 at 15ff77f0 | no storage node got ready after a recovery from old disks | The plan kept three notarized blocks. By the log, the lost log had dropped them, and had packed two of their batches under another slot, where no node looks. That was not proven | **Open** |
