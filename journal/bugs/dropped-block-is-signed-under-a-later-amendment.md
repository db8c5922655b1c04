# A dropped block's outcomes were signed again, under an amendment that it lacked

**Found by** the simulator, in the fast seed 41,002,357 at 519498d5.

**How it showed.** `same_word` failed. An honest executor signed a call of one proposed block as `overtaken`, and 0.8 s later as `lagging`.

**Cause.** A block is shown only if it names the node's registry. By our reading, the node then learnt of a suspension on a rival branch before that block was withdrawn. That ends the fork, and the next one
ran the same block under the new registry. Reports name their amendments, but outcomes only their block. Such a block contradicts a final one, so no client could have verified the false outcome.

**Fix.** Outcomes are signed ahead only if their block names the very registry that the fork runs under.

**What lost.** Dropping all hints at an amendment would need the follower to forget them too.

**Cost.** One comparison for each proposed slot.

**Test.** `TestABlockIsNotSignedAheadUnderAnAmendmentThatItLacks` in `internal/executor`.
