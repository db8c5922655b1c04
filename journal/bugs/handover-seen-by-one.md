# A hand-over that one sequencer saw final stopped the log

**Found by** a test of ordering.

**How it showed.** In a partial partition only one sequencer of four saw a change of key become final. It told a gateway, and
crashed. The other three stayed one slot before the hand-over for good.

**Cause.** All learnt the change from the gateways. The retired key was erased and no longer heard, so the old committee had no quorum
to finalize the block again. Each held the block, and the proof in its registry, but the engine took finalizations only from sequencers.
A retired sequencer also left early on a gateway's unproven slot number, so one liar could bring this about at once.

**Fix.** At each turn in which the registry is an epoch ahead, the engine takes the hand-over's proof as a decision, with the fillers
that it may finalize. Some live honest node has the block, since a quorum notarized it. Only a proven later slot lets a retired sequencer leave early.

**Rejected.** Keeping the old key until the log moves on: its peers have dropped its links, and its machine may be gone.

**Tests.** `TestAHandoverThatOneSequencerSawFinalOutlivesIt`, `TestAGatewaysWordIsNoSignThatTheLogHasMovedOn`.
