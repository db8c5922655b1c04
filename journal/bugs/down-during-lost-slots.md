# Nodes that had missed lost slots never came back

**Found by** a test of restores, on running processes.

**How it showed.** A sequencer, a storage node or an executor was down. The sequencers then lost their archives, with slots that it had missed. After the steps of "Lost slots" it stayed
unready and logged nothing. With one more sequencer of four down, nothing committed. A sequencer also stayed behind while its peers' archives were only unmounted.

**Cause.** Each waited for one of its next slots before it would pass over any. A sequencer learnt how far the log was only from an answer with those slots. A follower's doubt about a
second log ended only with its marked block or a delivery, and a storage node began that check only at a delivery. Nor did a sequencer or a storage node leap over a short stretch.

**Fix.**

- A sequencer also takes the log's length from an empty answer, and leaps at any distance if its next slot is given up. While it joins, it still takes only a page with its nonce. It does neither
  while the leap would take pages of its own into the gap, since those may be the only copies.
- If the marked slot is given up, a later proven slot counts as a delivery does. A marked slot that is not given up must still be shown.
- A storage node with lost slots ahead asks for its marked block at once, and then leaps. They stay a gap, so it keeps what it had signed for.
- Sequencers and followers log after 10 s which slot they wait for.

**What failed.** The first fix let only a joining sequencer leap. One that started while the log stood began to sign once all peers had answered, and then stayed behind for good.

**Options that lost.** Ending every doubt at a later slot would weaken the check whenever an archive is down. Having the follower skip lost slots would have an executor skip calls.

**Cost.** If a node's last block is itself given up, only the slots' times and links can show a second log, as while archives are down. A leap drops the sequencer's last partial page,
as it always has, since pages are kept or lost whole. A gateway has no `lost_slots`, so one that was cut off needs a restart.

**Tests.** `TestASequencerThatMissedLostSlotsLeapsToItsNonce`, `TestASequencerThatMissedLostSlotsLeapsOnceTheLogRuns`, `TestASequencerThatWasLongDownLeapsThoughNoPeerSuppliesItsNextSlot`,
`TestANodeThatMissedLostSlotsGetsReadyAndKeepsWhatItSignedFor` and `TestAnExecutorThatMissedLostSlotsWaitsForASnapshotAndGoesOn`. The guards have
`TestALeapOverLostSlotsWaitsUntilAnEarlierGapIsClosed` and `TestANodeLeapsOverLostSlotsIntoNoSecondLog`.
`TestAGatewayThatWasCutOffDuringLostSlotsGoesOnByItself` is expected to fail.
