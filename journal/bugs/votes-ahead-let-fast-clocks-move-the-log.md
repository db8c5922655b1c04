# Votes cast ahead let fast clocks move the log

**Symptom.** Across regions, two of four sequencers booted with clocks an hour fast, and the others' answers about their clocks were lost. The log then jumped an hour ahead. It should take a quorum to do that.

**How it was found.** Trains vote ahead in one data centre too, and the tests of fast clocks then failed. The same staging with distant nodes failed without trains.

**Cause.** A sequencer raised its ceiling by the parent of each view that it attended to. For a view past the current one, that parent has only its own vote. So each fast node took its own block as accepted,
and the two told a correct node of ceilings an hour ahead. Ceilings are believed because they owe nothing to a wall clock.

**Fix.** Only a notarized parent counts. The test is `TestFastClocksShortOfAQuorumDoNotMoveTheLog`, in its case "far apart".
