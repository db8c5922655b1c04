# Nodes that had missed lost slots never came back

**Found by** a test of restores, on running processes.

**How it showed.** A sequencer, a storage node or an executor was down. The sequencers then lost their archives, with slots that it had missed. After the steps of "Lost slots" it stayed
unready and logged nothing. With one more sequencer of four down, nothing committed. A sequencer also stayed behind while its peers' archives were only unmounted.

**Cause.** Each waited for one of its next slots before it would pass over any. A sequencer learnt how far the log was only from an answer with those slots. A follower's doubt about a
second log ended only with its marked block or a delivery, and a storage node began that check only at a delivery. Nor did a sequencer or a storage node leap over a short stretch.

**Fix.** Each role has its own.

- If the marked slot is given up, a later proven slot counts as a delivery does. A marked slot that is not given up must still be shown.
- A storage node with lost slots ahead asks for its marked block at once, and then leaps. They stay a gap, so it keeps what it had signed for.
- A sequencer leaps at any distance if `lost_slots` has its next slot, a peer has failed to supply that, and it has no earlier gap. First it writes its partial page to a file `slots-before-loss-…`, which it serves from then on. Its full pages stay where they are.
- A gateway that has waited 10 s beside a proven later slot starts its core again. Skipping in place lost, by reasoning: its own batches may be in the missed slots, and what it says of open calls rests on having seen every slot.
- Sequencers and followers log after 10 s which slot they wait for.

**What failed.** In 1c723047 a sequencer also took the log's length from an empty answer, and leapt at any distance if its next slot was given up. A first form let only a joining sequencer leap,
so one that had begun to sign while the log stood stayed behind. The second form ended the stall, but tests on running processes showed that it lost data in two ways, so it was undone:

- [It leapt into a second log](leap-into-a-second-log.md) while its peers' archives were only away.
- [It dropped the only copy of a confirmed call](leap-drops-the-only-copy.md), with its last partial page.

The present form keeps that page, and leaps only on the operator's word. Without the slot that links them, nothing can tell the node's log from another, so a sequencer whose next slot is not given up stays behind.
The operator took that same risk before by emptying the folder. Setting the whole store aside was not built: the old pages would have had to be served from a second store, and copied again from peers that may lack them.

**Options that lost.** Ending every doubt at a later slot would weaken the check whenever an archive is down. Having the follower skip lost slots would have an executor skip calls.

**Cost.** If a node's last block is itself given up, only the slots' times and links can show a second log, as while archives are down.

**Tests.** `TestANodeThatMissedLostSlotsGetsReadyAndKeepsWhatItSignedFor`, `TestAnExecutorThatMissedLostSlotsWaitsForASnapshotAndGoesOn` and `TestANodeLeapsOverLostSlotsIntoNoSecondLog`.
For sequencers, `internal/sequencer/lost_test.go` from `TestASequencerThatMissedLostSlotsLeapsToItsNonce` on. For gateways, `TestAGatewayThatWasCutOffDuringLostSlotsGoesOnByItself`.
