# Two liars that showed the others different blocks kept the log slow

**Found by** the simulator. It is what [an earlier fix](two-liars-keep-the-lead.md) left open.

**How it showed.** Seven sequencers at a round trip of 160 ms, of which a term's holder and deputy run twice. From the 12th to the 20th second the log made 59 slots, where 490 are due.

**Causes and fixes.** We listed each view's votes. One lie cost about 4 s, and the liar was often not blamed.

| cause | fix |
|---|---|
| A misled member went on voting ahead after a rival had been notarized, and so spent ten views | It votes ahead only on a block that extends the log |
| A misled leader had spent its vote, so all waited a timeout, which slow views had grown to 1.5 s | It votes to nullify at once, and across regions the others follow a leader's own such vote |
| A member waited for further votes before it fetched a notarization, though those it had ruled a quorum out | It asks at once |
| A liar whose own blocks were notarized got its victims blamed, who failed when they led | A victim passes on the liar's two votes, as a `DoubleVote`. Only such a pair counts: if any differing vote did, liars could get every leader blamed |

Slots in those 8 s, in the first case and in 24 choices of seats and sides:

| | first case | least | under 300 |
|---|---|---|---|
| before | 59 | 59 | 7 |
| the first three fixes, which we did not measure apart | 486 | 242 | 2 |
| and no term for an exposed member | 376 | 350 | 0 |
| or it counts as blamed once | 486 | 185 | 1 |
| or that, and no term once views still fail (kept) | 486 | 288 | 1 |

If holder and deputy both get no terms, leaders in turn take a hop for each view. That costs a quarter of the pace for ten minutes, also where the liars do no more harm.

**Cost.** A new message, which is sent only under version 5 of the rules.

**Left.** A liar that casts no vote for its second block leaves no proof, and is blamed as before.

**Tests.** `TestTwoLiarsThatSplitTheOthersAreSoonPassedOver` and `TestALiarWhoseBlocksAreNotarizedIsExposedByThoseItMisleads`. Against false proofs: `TestOnlyTwoVotesOfOneMemberInOneViewCostItItsTerms`.
