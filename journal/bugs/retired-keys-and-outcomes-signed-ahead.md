# Retired sequencer keys could pass a dropped block for final

**Found by** reading. No run showed it.

**How it would show.** Honest executors sign the outcomes of a proposed block, which is then dropped. Whoever later holds a quorum
of that epoch's retired keys signs its finality, and a client believes outcomes that never were.

**Cause.** The header beside such an outcome was judged by the sequencers of its own epoch, for ever.

**Fix.** In Go and TypeScript it counts only if that is the newest epoch, which the age limit on final headers keeps fresh. At a
hand-over a gateway drops those that it holds, and uses the attestation of the final slot.

**Cost.** Bundles that are open across a hand-over may wait for one poll. A stored proof that was signed ahead stops verifying
at the next hand-over, and `Lookup` gives one that does not.

**What remains.** Proofs from the log, and a first start from the genesis, rest on the keys of past epochs. A commit by the log
also needs one chain's current keys.

**Tests.** `TestOutcomesSignedAheadDoNotOutlastAHandover`, and "changes of members" in `vectors.test.ts`.
