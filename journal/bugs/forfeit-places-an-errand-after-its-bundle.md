# A forfeit placed an errand after its bundle, and it paid twice

**Found by** a test of the [first fix](forfeit-pays-errands-twice.md). A bundle's leg scheduled a call, whose errand committed. After `--forfeit` the payee had 2, though none of the errand's batches was lost.

**Cause.** A forfeit runs a leg at its commit, so the appointment was later than at first. The errand's bundle came before the call that placed it, and only errands that were open at a forfeited leg were in doubt.

**Fix.** Two facts, since each has cases that the other lacks.

- The log has the bundle, and so the errand's terms. The chain counts it as unmatched, by the hash of those terms without their end. An errand with such terms is in doubt, however late it comes, until one has ended as forfeited for each bundle.
- A lost bundle has no terms, and terms may name a time. So a leg keeps the time of its order, and the chain notes the most that a run at a commit has added to that. A scheduled call's errand is in doubt if the call, so much earlier, was due by the last loss.

| option | why it lost |
|---|---|
| let the doubt reach a deadline into the future | a deadline counts slots, and a back-off or a rounding makes the delay longer than any |
| run a leg at the time of its yes | transactions wait for no holds in a forfeit, so time would go back for the keys that they share |
| pass a delay on from each appointment to the next | every call is a little late, so a loop that had run for a year would be in doubt for days |
| put off a lapse whose placing call may have waited | a forfeit does not know an open leg's keys, so on a busy chain that is every lapse. Each retry would get another id, and its home's leg would be forfeited |

**Wrong guess.** That a scheduled call is only as late as its leg. It also waits for a slice that tells the time, and an idle log has one only where the call was due at first. So the doubt goes by when the call was due.

**Cost.** Version 7 (`BlindForfeits`). A chain that has forfeited keeps a key for each open errand, and one for each kind of unmatched bundle. If the call that placed an errand is lost, the next errand with the same terms ends as forfeited in its place.
Other chains read one more key for each scheduled call, and compare the names of a commit's events. That was not measured.

**What was left** is [another bug](forfeit-runs-calls-at-other-times.md), whose fix also took up the third option above.

**Tests.** `TestAnErrandThatAForfeitPlacesAfterItsBundleEndsAsForfeited`.
