# Beside two slow clocks, each pause of a right sequencer set the log back (partly open)

**Found by** a test of [the fix for a lost lead](peers-restore-a-lost-lead.md), which caused it, on real processes.

**How it showed.** Two clocks of four were 10 s slow, and the log had the right time. After nine pauses of a right sequencer, of 3 s each, the log stayed 3.5 s behind,
and gateways were not ready, though a transaction committed (that test's figures).

**Cause.** During a pause, the rest of a slow node's quorum has the other slow one. So it takes the log to be ahead, lowers its ceiling, and takes none from its peers until it boots.

**Why lost time cannot be regained.** Two slow clocks beside a right one that comes back see the same messages as two right clocks beside a fast one that comes back. Only the true time
differs, so no rule gets both right. We keep the one under which clocks short of a quorum cannot move the log forward, since that expires what was signed.

| tried | why it lost |
|---|---|
| refuse peers' ceilings only once a whole quorum has shown the log to be ahead | the log recovered, to 0.2 s behind. But a lost lead came back, from 11.8 to 19.7 s in simulated time, and `TestClocksThatStayFastDoNotRestoreALeadThatTheLogHasLost` failed. We committed that, with the test as an expected failure, and undid it. A busy log also still lost 11 ms with each pause |
| undo all of the earlier fix | the lead also comes back with three right clocks of four, and the same test fails |
| after a loss, count a peer's ceiling only up to its clock | a busy log still sank by 1.2 s in three pauses |

**Wrong guess.** We had held that a ceiling lasts for 128 slots at most. Nodes that take their peers' and ask at different moments hand it to each other for as long as they ask.

**Fix.** The time is not lost in the first place. A node on its floor takes a silent peer's clock to go on as it last read, so a pause changes nothing in what the rest of a quorum read. The ceiling bounds
that as it bounds any answer, and a quorum's rest must still answer. The node forgets those clocks once it is off its floor, or the quorum needs its blocks dated back: the log is then losing its lead
anyway, and a ceiling that stayed up would bring that back.

**Result.** On processes, after nine pauses the newest slot was 45 ms old with four sequencers, and 16 ms with seven. Two slow clocks also keep the time when a right one dies for good. In 200 random schedules of pauses
and restarts beside fast clocks, in simulated time, the most that a log regained of a lost lead was 0.12 s, with the fix and without.

**Cost.** One clock fewer than a quorum could always keep a log ahead. That now counts fast clocks that have gone down, so stopping one no longer ends the lead. Setting one that runs does.

**Left.** A slow sequencer that starts while the right one is away has not heard it, and the log falls behind as before. In 1 of those 200 schedules, with the fix and without, an idle log lost nearly a second
a second for 3 to 4 s after a restart. We did not trace that.

**Tests.** `TestTheLogRegainsItsTimeBesideTwoSlowClocksWhenARightOneIsBack`. Against the opposite mistakes: `TestAFastClockThatWasAwayDoesNotRestoreALeadThatTheLogHasLost`, which fails if clocks are not forgotten, and
`TestTheLogLosesItsLeadThoughAFastClockStaysAway`. `TestTheLogRegainsItsTimeIfOneOfTwoSlowClocksRestartedWhileARightOneWasAway` is expected to fail.
