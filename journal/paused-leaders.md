# Waiting less for a leader that has gone quiet

**Problem.** In `short-pauses.toml`, a sequencer that pauses for 100 ms in every 500 raised the bundles' p99 to 1.35 to 1.42 times that of the calm phase.
A leader was skipped only once it had missed three views. One that paused later than that cost its whole timeout of about 44 ms, counted from when its block was due.

**Change.** Every sequencer votes in every view, so the others usually know before a block is due that its leader has stopped. If it has missed the last view's votes,
the timeout now counts from its last vote. It keeps at least a quarter of the timeout, and a round trip, after its block is due. A wrong guess costs one nullified view and
the usual penalty. Across regions nothing changes, since votes there are late as a rule.

| three runs in turn, on 32 vCPUs | p99 of that phase (ms) | of the calm phase |
|---|---|---|
| before | 116, 109, 103 | 86, 77, 73 |
| after | 103, 90, 89 | 92, 93, 82 |

The calm phase was slower in all three later runs, while the next one, in which only a storage node pauses, was about the same (73 to 80 against 79 to 81). We do not know
whether that is noise or wrong guesses just after the ramp. Against 78 ms, the paused phase now takes 1.14 to 1.32 times as long. The later build also had [cheaper idle chains](idle-chains.md).

In the simulated test the longest gap between slots fell from 53 ms to under 30. A leader that pauses between its last vote and its proposal still costs the whole timeout.
