# Old disks that lacked only the last second began a second log

**Found by** a test on real processes. It copies the sequencers' disks, commits a payment, kills every node, and starts the sequencers on the copies. That is past the bound on faults, where the manual promises a stop.

**Cause.** Only storage could object, and it [notes the newest slot once a second](fence-misses-slots-without-batches.md).

| option | judgement |
|---|---|
| Storage syncs each slot before any answer | Complete, but every answer would wait for 7 of 12 further syncs |
| Storage notes each slot as it comes | An earlier study measured it. With the blackout 500 ms after the answer, second logs fell from 5 of 10 seeds to none. At 20 ms they fell from 10 to 7, and at once not at all |
| Wait for a quorum of each chain's executors | Built earlier. One dead chain stopped the network |
| Believe a slot's number from the executors that answer in time | Anybody can own a chain, and could stop the log at each restart |
| **Believe a finalization from whoever answers within 2 s** | Chosen |

**Fix.** An executor already syncs a note before it tells anything. That write now also holds the newest finalization, in the same disk block, so there is no further write or sync. A shared executor stores one for its whole table.
It follows the note's checksum, so the formats of notes are unchanged. An executor reads it before its state, which may take longer to load than the log waits.

A sequencer that would restart the log asks all executors and gateways, and waits until those and all sequencers have answered, or for 2 s. With a valid finalization past its last slot, it does not sign until it has that slot.

- The 2 s count from when storage has agreed. From the sequencer's start, they would be over before the other machines had booted.
- Nobody is asked while more sequencers sign than a quorum can leave out, since one of those voted for each final slot. So a third sequencer that restarts while two are down waits no longer than before.
- The finalization enters the engine only with its block, as a hand-over's does. Otherwise it would reach every journal, and the log would wait for that slot for good.

**Cost.** After most sequencers have restarted, the log stands 2 s longer if any sequencer, executor or gateway is down. If all answer, it is one round trip. A note has about 400 bytes more.

**A mistake on the way.** The first form changed what `Notes.Commit` takes, and so stored the notes of outcomes that were signed ahead without their checksums. `TestChangedCodeCannotTakeBackAnOutcomeThatWasSignedAhead` found it.

**A second one.** The waiting sequencers' logs point to `recover`, whose plan then said that no slot was lost. The admins signed it without naming a loss, and the executors dropped confirmed payments.
A test on real processes found that. The plan went by the slots that nodes report, and a restarted executor reports only how far it has replayed. A witness now gives the survey its finalization too, so this holds even
while too few sequencers run for a roll call. A sequencer that has heard the proof also refuses a plan that claims to lose nothing. `scripts/recovery/run old-disks-hide-a-loss` holds it.

**A third.** The plan named the proof only if no node reported a later slot. A restarted executor that had got a few slots past the end hid it behind "slot 81 at least", where it could prove 213.
That case failed in 2 of 24 runs. I first blamed outcomes that were signed ahead, and then a nearly full disk, but the notes on the disks had the proof. The plan now says both.

**Left.** If every witness is away, old disks are byte for byte an earlier blackout in which those nodes died, after which the log must go on. A call that is only saved has no witness on a disk.
An executor that takes a slice by its MACs does not check the signatures that it stores. [The limits](../../docs/reference/faults.md#disks) have these.

**Tests.** `TestSequencersOnOldDisksBeginNoSecondLogAfterABlackout`, and the others in `internal/gateway/rollcall_test.go`, of which the last holds the limit. `TestAFinalizationOutlastsAPowerCutWithItsNote`.

## A later try at the rest

Outcomes are now signed ahead on every network, so we asked whether that had made things worse than in 0.5.0. It has not: that release had no roll call, and lost any call of the last second or two.

We cut the power of every node at some time after the client's answer, and started all again, with sequencers and storage on old disks. These are second logs in 6 seeds, in the simulator:

| the client was told | at once | 1 to 5 ms later | the answer took |
|---|---|---|---|
| saved | 5 | 0 | 4.2 ms |
| a transaction's outcome | 0 | 0 | 6.2 ms |
| a bundle's outcome, signed ahead | 4 | 0 | 5.1 ms |
| a bundle's outcome, with signing ahead taken out | 0 | 0 | 7.7 ms |

A first count was lower, since slices that were on their way reached the restarted nodes. So the gap is the executors' one sync, and closing it for bundles makes them half as slow again. We kept signing ahead, since the gap for "saved" would stay.

**Why the rest cannot be closed.** When a client is told, only the sequencers' disks have to differ from those of a moment before the votes. If a quorum of them forgets, every disk is as after a blackout at that moment, which the log must outlast.
So some other disk would have to be synced between each finalization and its answer, and its node would have to be waited for without a limit. Executors cannot be, since anybody may own a chain and leave it dead.
That leaves a quorum of storage, which would put a round of syncs on every answer, against the failure of five of the seven disks that have just been synced for the same purpose.
A witness could sync the notarization while the votes to finalize are synced, but the answer would still have to wait for its word.

`TestOldDisksBeginNoSecondLogJustAfterACallIsSaved` and the test with every witness away are expected to fail.
