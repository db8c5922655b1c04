# One executor could stop the log

**Found by** a test of the guards.

**How it showed.** The executor of a suspended chain sent two sequencers 650 kB of `Follow` a second. They grew to 1.5 GB, and a
payment on another chain took 4.5 s, or had no answer.

**Cause.** A turn took up to 1 MiB of a peer's messages, here 50,000 requests for 256 slices each, and kept all the answers until
it ended. Nothing metered a peer. `AskSlice`, `AskSlices` and `AskShards` multiply in the same way.

**Fix.** The transport bounds a peer, whatever it sends (`account.go`).

| bound | what |
|---|---|
| a share of the turn | 2 ms for each link; the rest is read in the next turn |
| a rate of work | 128 MiB a second, counting 2 KiB for each message, its decoded memory, and the answers. An executor also pays eight times over for the time past its share |
| a size | 2 MiB from an executor to a sequencer or storage node |

A peer past the first two is read later, so TCP holds it back and nothing is dropped.

| rejected | why |
|---|---|
| pace `Follow` alone | it leaves every other request, and the next one that is added |
| a table of the kinds that each role may send | the kinds that a role may send cost as much as the others |
| meter all peers by time | a crowded or paused machine would hold back honest sequencers and gateways |
| charge all bulk answers to their receiver | a client's `Fetch` could then make storage stop reading that gateway's batches |
| one account for a chain | a lying executor would starve its two honest peers |

**Cost.** A reading of the clock for each message, and more turns under a burst. No peer gets more than 65,000 messages a second
through. The effect on peak throughput was not measured. With 38 nodes overloaded on four cores for 12 s, gateways held
honest peers back 14 times (`link_held_back_total`), and no other node did. In the test above the payment took 80 ms, and the sequencer 281 MB.

**Tests.** `TestSlowRequestsTakeOnlyAShareOfEachTurn`, `TestAPeerIsHeldBackForLargeAnswersAndLosesNoRequest`,
`TestAnExecutorMaySendASequencerItsLargestReportAndNothingLarger`.
