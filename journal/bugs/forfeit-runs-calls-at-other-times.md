# A forfeit ran calls at other times, so an errand lapsed though its bundle stood

**Found by** the tests that [an earlier fix](forfeit-places-an-errand-after-its-bundle.md) left as expected to fail.

**How it showed.** A call that had waited for a hold ran earlier in a forfeit, and its errand lapsed before the bundle came. And on an idle log, an errand two scheduled calls after a leg came too late to be in doubt.

**Cause.** A forfeit followed verdicts from its first slot, even where nothing was lost. That changes when calls run, and so errands' ids and ends. It then took the clock for proof that no bundle had carried an errand.

**Fix.** Three facts take the place of that guess.

- *Whether the replay is still the first run.* The log's reports have the chain's fingerprints. A forfeit now runs as usual while those match, and strays at the first that differs or the first lost batch. Until then every id, lapse and retry is the true one.
- *Whether a bundle can still come.* A chain that has strayed puts each open errand's end off until it has seen all its verdicts. If any loss came meanwhile, the errand ends as forfeited. So no `Lapsed` runs ahead of a bundle, whatever the ids and times.
- *How early a call was due at first.* An appointment that a strayed chain makes says so, and passes that on with its own wait added. It is dropped once even that time is past the last loss. This replaces the chain's one mark for overdue calls.

| option | why it lost |
|---|---|
| put off every lapse of a forfeit | a replay from the genesis would lose all refunds and retries, for one loss at its end |
| put off only the errands of calls that may have waited | a call also waits behind its sender and for room, and a stored time spreads to calls that never waited |
| keep holds and the stack after straying | a leg that the log commits against this replica's no would write under them |
| read the log ahead | every replayer would need that pass, and a lost bundle has no terms |
| report each lapse in the log | old slots have no such reports, and `--new-results` would have to reach each again |

These were settled by argument. The earlier fix had rejected the third fact, since a loop's doubt grows with its age. Now only its age since the chain strayed counts.

**Wrong guess.** That all before the first differing report is the first run. A test on real processes had a leg that now fails, whose report landed only after its errand's end, so the errand lapsed meanwhile.
The chain now strays too if an errand ends beside an open leg that does not hold it. It does so needlessly if that no was real.

**Cost.** Version 7 (`BlindForfeits`). After the first loss, a `Lapsed` runs late or never, so the home's leg of a retry that had committed is forfeited too. Before it, nothing is forfeited any more. A section that a lying gateway has garbled looks like a loss.
Chains that do not forfeit read one key less for each scheduled call.

**What is left.** The errand's bundle is lost, the chain had strayed before, and the delay that a leg asks for grows with its time, as a back-off's does. Take two programs that ask for the same time in the forfeit, of which one had asked for an earlier time at first.
The chain sees the same for both, so it could be safe only by doubting all that such a leg ever leads to, which would end every loop for good. `TestALostErrandWhoseDelayGrewWithItsLegsTimeDoesNotLapse` is expected to fail.

**Tests.** `TestAnErrandWhoseLegNowFailsDoesNotLapseBeforeTheForfeitStrays`, `TestAnErrandWhoseCallHadWaitedForAHoldDoesNotLapseInAForfeit`, `TestALostErrandThatAForfeitPlacesByTwoScheduledCallsDoesNotLapse`, `TestAnErrandThatNoBundleHasCarriedLapsesAtTheEndOfAForfeit`,
`TestALoopThatAForfeitHasMadeLateComesOutOfDoubt` and `TestAForfeitMayStrayAtAnyMoment`, which passed at 1,500 seeds.
